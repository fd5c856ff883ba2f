"""`hearthline compare`: every policy on the same scenarios, seeds and machine."""
