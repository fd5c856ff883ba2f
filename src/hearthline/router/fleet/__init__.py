"""A router's links to homes, and its estimates of them."""
