"""Hearthline: a late-binding request router for LLM inference on GPUs in homes."""
