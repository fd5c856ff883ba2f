"""A black-box check of the promises. It imports nothing from `hearthline`."""
