# review-10: a continuation that was admitted again lost its affinity key

**Found.** An independent model reviewer found it by reading, and confirmed it with a unit probe.

**Cause.** The second admission computed the key again, after the request's segments had been discarded. The key became 0, so the continuation lost its cached replica, and the old key's stream count was never released.

**Fix.** `Balancer.assign_key` keeps the key of a request without segments.

**Test.** `test_second_admission_keeps_the_affinity_key` in `tests/router/dispatch/test_targets.py`.
