"""The archive in the object store: a metro's outcomes and usage, which outlast its journal."""
