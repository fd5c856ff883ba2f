"""Idempotency claims: which request holds a key, and where that is stored. See docs/metros.md."""
