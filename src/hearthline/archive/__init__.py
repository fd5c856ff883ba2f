"""What outlasts a metro's journal, in the object store."""
