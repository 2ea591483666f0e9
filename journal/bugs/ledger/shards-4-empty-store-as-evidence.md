# shards-4: an erased ledger did not wait for the control store

**Found by.** An independent model tester, on 0.4.0 with real processes. It was a regression from 0.3.0.

**Symptom.** All processes stopped, and the ledger's disks were lost. The new server could not reach the control store, served at once, and completed 20 of 20 UUIDv7 IDs again.

**Cause.** A server trusts an empty log, because a new service has no evidence. It stored that trust, in its generation record or in shared memory, and read it back as conclusive evidence. That ended its wait for the control store.

**Fix.** Nothing is stored about an empty log, and no evidence counts for one.

**Test.** `test_sequence_that_once_completed_an_id_twice[shards-4-*]` in `tests/ledger/test_operator_sequences.py`, which fails on 0.4.0.

**Cost.** A new service's ledger waits for its etcd control store, as in 0.3.0.
