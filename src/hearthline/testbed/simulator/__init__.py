"""Runs the production router, agent and journal-record code in virtual time, from a seed."""
