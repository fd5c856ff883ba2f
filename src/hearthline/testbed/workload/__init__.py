"""Traces: reading, generating and scaling them, and the request bodies of their rows."""
