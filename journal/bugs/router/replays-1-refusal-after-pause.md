# replays-1: requests that waited through a router's long pause are refused (open)

**Found by.** An independent model tester.

**Symptom.** One router served three idle replicas. After pauses of 6, 6 and 12 s, 75, 45 and 95 requests got 503 `no_replicas`, and one per pause
`replica_failed`, all within 0.31 s. After pauses of 2 and 4 s, all 119 completed. No ID was used up.

**Cause.** `Dispatcher.check_pause` closes every link, because the agents have closed them. Waiting requests go to sibling workers, which were paused too,
so they are read before a link has reopened.

**Fix.** None was attempted. The tester suggests reading no request until the first link is ready. That must not delay refusals past 200 ms (known-10).

**Test.** `test_request_that_waited_through_a_pause_is_served_by_an_idle_fleet` in `tests/router/test_partitions.py` is expected to fail after a pause, and passes without one.
