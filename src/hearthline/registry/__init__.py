"""Tenants, API keys, models, homes and the forwarding table."""
