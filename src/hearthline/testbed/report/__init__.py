"""A run's report: its figures, and their JSON, terminal and HTML forms."""
