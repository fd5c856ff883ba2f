"""The fleet's tenants, keys, models, homes and trust: one signed log in the object store."""
