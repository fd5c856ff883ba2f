"""The fleet file, and the files that it yields for each server and home."""
