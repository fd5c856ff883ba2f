"""`hearthline bench`: a scenario on real processes."""
