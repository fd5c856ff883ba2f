"""Rollouts: when each home may switch to a signed profile, and whether a phase has passed."""
