"""Clusters of real processes, for `hearthline up`, `hearthline bench` and the tests.

`layout` assigns addresses, `deployment` writes the files and lists the processes, and `launcher`
runs them.
"""
