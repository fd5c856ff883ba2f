"""What a request costs: pure functions of its outcome and of what its clients have received."""
