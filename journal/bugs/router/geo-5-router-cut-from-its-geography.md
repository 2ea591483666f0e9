# geo-5: a router that was cut off from its own geography kept that geography's keys

**Found.** An independent model tester cut one of two routers from the replicas of its geography, but not from the others. Half of a limited key's requests got 503, and transports' streams paused for 13 s.

**Cause.** The router asked only whether it reached any replica.

**Fix.** A stream is released to another router if no replica that its key permits is heard from. A worker that has no link for some limited key of its geography reports a weight of 0, which HAProxy gets as 1%.
The tester's script then completed 94 of 94 requests, with pauses of 1.2 s.

**Rejected.** Failing `/readyz`: if the geography has no replica at all, every router there would fail it, and keys without a limit would have an outage. Equal low weights do no such harm.
A separate check for a geography's load balancer would help only those who configure it.

**Cost.** About 1% of requests still reach that router, and get a retryable 503. While a geography has no replica, its routers' weights do not show their load.

**Test.** `test_router_that_reaches_only_other_geographies_sends_its_clients_away` in `tests/router/dispatch/test_residency.py`.
