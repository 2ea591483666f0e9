# operations-8: `rollout --wait` succeeded with no ready replica

An independent model tester found it on ce442ee. The old machines were lost while their successors loaded, and the command exited
with 0.

**Cause.** Progress counted records in any state, and took 0 of 0 for complete.

**Fix.** It also requires the floor, at least one ready replica, and the loading replicas that the demand needs. Ready replicas
without a record count as not yet replaced.

**Test.** tests/controller/test_progress.py.

**Cost.** `--wait` runs to its timeout while no market can meet the floor.
