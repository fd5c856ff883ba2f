"""Fake homes, local clusters, load, fault injection, the checker and the simulator."""
