# Token batching left only 50 ms of a gap for stalls

**Found.** The project's journal recorded it. The documents promise room for about 100 ms.

**Cause.** From 40% utilization, the flush interval rose to 133 ms, to which a token interval and a poll's delay add.

**Fix.** Below 90% utilization that sum stays within 150 ms, which is an interval of 100 ms at 30 tokens/s. Longer stalls on a
shared host still break the limit.

**Test.** `test_worker_with_room_leaves_100_ms_of_a_gap_for_stalls` in `tests/router/test_capacity.py`.

**Cost.** A third more sends at peak load.
