"""The transactional key-value store below the journal: etcd or SQLite."""
