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

**Second attempt.** The same ramp, and one that is identical until it stops at 186 s and 21.5 replicas. Costs are those of a shorter run than above.

| Largest extrapolation | Shortage | Peak replicas | Relative cost | Short ramp: peak replicas | Relative cost |
| --- | --- | --- | --- | --- | --- |
| 20% | 520 s | 67 | 0.47 | 31 | 0.48 |
| None | 420 s | 100 | 0.71 | 60 | 0.79 |
| None, and no prior on the growth | 392 s | 102 | 0.73 | 69 | 0.88 |

The bound of 420 s can thus be met, for a half to two thirds more cost. The long ramp has a sixth less unserved demand, and the short one 2% less. It was not kept.

**Why no forecast avoids that.** The long ramp's shortage begins at 126 s, so it ends within a load time plus 60 s only if 50 replicas are launched by 186 s.
Until then, both ramps give the controller the same inputs. Any policy that meets the bound therefore buys 50 replicas for a demand of 21.5, and
the ratio grows with the slope, which nothing limits. Only the operator knows where a ramp ends, and can say so with `initial_replicas` or `min_headroom_share`.

**Test.** `test_shortage_in_a_steep_ramp_ends_within_a_load_time_and_a_minute` in tests/policy/test_risk.py, expected to fail.
