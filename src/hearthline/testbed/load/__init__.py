"""The open-loop load generator: a retrying client, and its HTTP and multi-process drivers."""
