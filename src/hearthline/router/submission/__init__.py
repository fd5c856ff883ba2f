"""Starts a submitted request at this router, or finds the earlier one that it repeats."""
