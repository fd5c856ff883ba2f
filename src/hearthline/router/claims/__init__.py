"""A router's part in idempotency claims: votes, repeats and maintenance."""
