"""Small clusters under random faults and random client calls, one for each seed."""
