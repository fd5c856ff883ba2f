"""What a router observes of each home, and its part in the metro's ledger."""
