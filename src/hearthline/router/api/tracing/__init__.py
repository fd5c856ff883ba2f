"""Sampled traces of the calls that create requests. See journal/tracing.md."""
