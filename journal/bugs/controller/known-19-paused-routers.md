# known-19: repeated router pauses seemed to keep the fleet undersized

It came from the project's own journal and documents. In a run of 317b69d on two shared cores, with every router paused for 5 of
every 15 s, the fleet stayed at 8 replicas and 60% of requests were bad.

**Cause.** Not reproduced. ce442ee ran examples/small.yaml (a demand of 132 streams, or 13 replicas) with the same pauses for 240
s, on three shared cores; that run was also invalid for generator lag. The first estimate came after the documented 120 s. Sampled
estimates were then 160 to 217 streams, and the fleet grew from 17 to 27 replicas. Pauses lengthen streams, so the estimate errs
upwards. 60% of streams still had a long gap, because they met a pause.

A valid run followed at 4a45c92, with six routers on four cores, 10 tokens/s and 4 rated streams. The same pauses began at 30 s, and the demand
rose from 4 to 9 replicas at 60 s. The fleet grew from 8 to 12 by 120 s and to 20 by 150 s, and then held 16 to 20. It was short for 56 s, at a load
time of 10 s. 48% of requests were bad, two thirds of them late, as a third of the time was paused. `smooth_streams` was violated: 2.3% of the
other streams had a gap of 250 to 321 ms, which was not traced. The other promises held.

**Fix.** None. A router whose gaps continue is counted again after 60 s, which bounds the delay.

**Test.** `test_demand_is_measured_while_routers_pause_for_5_of_every_15_seconds` in tests/controller/test_silent_routers.py
doubles the demand when the pauses start.

**Cost.** None.
