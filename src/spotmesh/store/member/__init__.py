"""The etcd member supervisor, which prevents a member from voting with a stale disk."""
