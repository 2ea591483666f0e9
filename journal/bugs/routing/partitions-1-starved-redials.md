# A silent region kept a router from redialing healthy replicas

**Found.** An independent model tester found it. With 60 replicas cut off, a router reached 1 of 8 others a minute after their
route returned.

**Cause.** Retries shared 12 permits in a fixed order, and a dial to a silent replica holds one for 3 s.

**Fix.** A permit goes to the region with the fewest pending retries, and there to the replica that has been due longest.

**Test.** `test_silent_replicas_do_not_keep_a_healthy_one_from_being_dialed` in `tests/router/test_partitions.py`.

**Cost.** None.
