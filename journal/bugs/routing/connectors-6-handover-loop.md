# A router and an agent exchanged one stream in a busy loop

**Found.** An independent model tester found it. At the end of a notice, it had about 2,000 handovers in 2 s.

**Cause.** The balancer chose the replica that had handed over, which returns each Start at once, and a handover was resumed
without a wait.

**Fix.** A handover without a token, from a replica that the stream has already left, waits for the next tick as a rejection does.

**Test.** `test_stream_that_a_replica_keeps_handing_over_waits_between_attempts` in `tests/router/test_resume.py`.

**Cost.** None.

The balancer also assumes that at least one token remains, so a replica whose notice has ended is never chosen
(`test_stream_near_its_token_limit_does_not_return_to_a_replica_that_has_handed_over` in tests/router/test_spare_capacity.py).
