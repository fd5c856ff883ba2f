"""The open-loop load generator: a careful client, and its HTTP and multi-process drivers."""
