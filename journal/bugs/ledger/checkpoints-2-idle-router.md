# checkpoints-2: an idle router hid a rollback

**Found by.** An independent model tester.

**Symptom.** The ledger's store was rolled back while the control store was down. A router without recent IDs had stayed up,
so the ledger did not wait, and 10 of 10 IDs completed twice.

**Cause.** A worker learned checkpoints only from its own verdicts and from changes of state.

**Fix.** Each second in which IDs were committed, the active server sends its status to every worker.

**Test.** `tests/ledger/test_restore.py`, `test_idle_worker_shows_a_rollback`.

**Costs and limits.** One small message per second, worker and shard. A router that was cut off from the ledger before the lost
commits still ends the wait with an old checkpoint (known-6).
