"""Whether a new request may search for a GPU."""
