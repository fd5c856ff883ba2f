"""Keeps a router's copy of the registry current."""
