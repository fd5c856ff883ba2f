"""The standby, which continues a machine's streams when one of its routers dies.

A router gives it a duplicate of each streaming socket, and records in shared memory how far each
stream has been written. No token passes through the standby until then, so it takes almost no CPU
time, and its own failure cuts no stream. journal/standby.md compares the alternatives.
"""
