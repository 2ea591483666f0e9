# A router counted hung replicas as ready

**Found.** An independent model tester found it. Without a controller, status said `healthy` with 3 of 4 engines hung.

**Cause.** The count left out silent links, but not those that report no progress.

**Fix.** It applies the same `HUNG_SPEED` as ejection does.

**Test.** `test_hung_replica_is_not_reported_as_ready` in `tests/router/test_partitions.py`.

**Cost.** None.
