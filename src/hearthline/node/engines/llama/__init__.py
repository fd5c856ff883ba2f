"""The adapter for llama-server."""
