"""The transactional key-value store: one interface, with SQLite and etcd backends."""
