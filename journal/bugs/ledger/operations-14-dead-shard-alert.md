# operations-14: the ledger alert missed a dead shard

An independent model tester found it on ce442ee. With every server of one of two shards killed, it stayed inactive.

**Cause.** A dead shard has no series, and `absent` was false while the other had.

**Fix.** The rule also fires when no server of a shard is up.

**Test.** `test_shard_without_a_running_server_is_unavailable_beside_a_healthy_one` in tests/deploy/test_alerts.py.

**Cost.** Operators must copy the rules again.
