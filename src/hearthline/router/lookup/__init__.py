"""Finds a request by its ID, in any router or metro."""
