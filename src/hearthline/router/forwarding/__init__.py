"""Forwarding of new requests to the metro that owns them. See docs/metros.md."""
