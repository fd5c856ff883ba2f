"""The request journal: records, outcomes and sessions in a metro's store, and their archiver."""
