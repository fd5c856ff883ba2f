"""The operator's HTTP port. docs/operations.md lists its routes."""
