"""Small clusters under random faults and erratic clients, one for each seed."""
