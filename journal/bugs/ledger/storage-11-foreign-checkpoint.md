# storage-11: another shard's checkpoint halted a healthy shard

**Found by.** An independent model tester.

**Symptom.** A standby moved to another shard through a rolling restart, and that shard halted.

**Cause.** A worker sent its checkpoint before it had checked the server's shard, and afterwards even if that was wrong.

**Fix.** A worker sends an empty checkpoint until the server's layout matches.

**Test.** `tests/ledger/test_service.py`, `test_worker_that_expects_another_shard_does_not_halt_the_server`. It fails at
ce442ee.

**Costs and limits.** The checkpoint arrives one round trip later. Routers of ce442ee still send it at once.
