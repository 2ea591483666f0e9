# known-34: a steep ramp is short of replicas for longer than a load time (open)

The project's own journal listed it: a ramp of conversations was short until 840 s, and one launch call came 13 s after its notice.
Neither live run was repeated. The second is consistent with the 20 s between calls to an offering that refused, since most of that run's
notices came while every market refused, but it was not traced.

**Cause.** A replica serves one load time after its launch, and the forecast extrapolates by at most 20%.

**Failed attempt.** Offline, demand rose from 10 to 50 replicas between 100 and 400 s, at a load time of 360 s. The shortage began at 126 s.

| Largest extrapolation | Shortage ends | Unserved per million | Peak replicas | Relative cost |
| --- | --- | --- | --- | --- |
| 20% | 645 s | 133,367 | 67 | 0.436 |
| 50% | 597 s | 121,589 | 80 | 0.478 |
| 100% | 549 s | 114,168 | 99 | 0.532 |

Twice the needed fleet removes a seventh of the unserved demand, so the bound stays. No forecast can cover a ramp's first load time. The
simulator has no caches, so the share that cold conversations add was not tried.

**Test.** `test_shortage_in_a_steep_ramp_ends_within_a_load_time_and_a_minute` in tests/policy/test_risk.py, expected to fail.
