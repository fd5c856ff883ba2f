"""Decides which work each GPU starts, and predicts its first token."""
