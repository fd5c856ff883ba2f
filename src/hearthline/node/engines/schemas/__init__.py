"""Enforces and validates the JSON schemas of answers and tool calls."""
