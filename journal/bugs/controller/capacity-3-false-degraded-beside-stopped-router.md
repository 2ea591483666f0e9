# capacity-3: a false `degraded` beside a stopped router

An independent model tester found this in 0.4.0, on real processes (3 of 3 runs). One of two routers was stopped, and the other got a request of
0.5 s every 15 s. The status said "replicas serve requests that no router reports", and retirements stopped.

**Cause.** The margin for sampling noise ([leaders-4](leaders-4-stopped-router-looks-busy.md)) took the routers' sample for the mean, so it was 0 while
they reported 0. One request that only a replica sampled then decided 30 samples.

**Fix.** The noise is computed for a mean of at least 1. That is not enough for periodic requests, which can stay in phase with both samplers
for minutes. So if every silent router is stopped, the margin is at least the requests admitted in the interval, which is an exact bound.

**Rejected.**

- Ignoring stopped routers: a firewall that rejects connections looks the same, and such a router's clients must keep their replicas.
- The exact bound for every silent router: it would miss 2 unreported streams beside 3 short requests a second, which an existing test requires.
- Cumulative counters: agents have none, and a silent router that only holds long streams would not move them.

**Cost.** Beside an idle router, a silent one must hold a stream for 23 of 30 samples to be noticed. A router behind a rejecting firewall must have
more streams than the others admit per second, which is an eighth of theirs with answers of 8 s.

**Test.** `test_short_requests_that_only_replicas_sample_are_no_silent_routers_clients` in tests/controller/demand/test_silent_routers.py.
