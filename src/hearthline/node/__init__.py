"""The node agent, which owns the slots and the power lease of one home."""
