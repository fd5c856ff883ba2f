"""`hearthline fleet`: a scenario on several machines. See docs/fleet.md."""
