"""The request journal: records, the store interface, its stores and their supervisor."""
