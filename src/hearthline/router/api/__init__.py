"""The public, OpenAI-compatible HTTP API."""
