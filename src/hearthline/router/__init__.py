"""The router: admission, placement, the request lifecycle and recovery."""
