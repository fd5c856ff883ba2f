"""`/v1/conversations`, and the `conversation` of a response. See journal/conversations-api.md."""
