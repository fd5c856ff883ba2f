"""The fleet's object store, which holds what must outlast a journal: S3 or one SQLite file."""
