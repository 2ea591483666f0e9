# fleets-7: a revision that blocked the routers closed every zone, even to the rollback

An independent model tester found this regression at bf54ba4, on real processes. After the old replicas were lost, every request was refused, and
`rollout` to the old revision launched nothing.

**Cause.** A missing link was always blamed on the zone. The revision's replicas also counted as proven, because their agents reported, so it became its own fallback.

**Fix.** While no replica of a revision has a link, its new replicas are not proven, and each that is found unreachable is a failed boot. The rollout is then
suspended as for any other. A zone in which only such a revision was dialed stays open to other revisions.

**Failed attempt.** The old revision's first replicas inherited their zones' verdict until they had links, so they were uncounted, and a second batch was
launched. They now have 10 s to get a link.

**Tests.** The two with `blocks_the_routers` in their names, in tests/controller/test_unreachable_zones.py.

**Cost.** If the routers are at fault during a rollout, both revisions are tried in each zone, within `max_replicas`. Status counts each probe as ready for 20 s.
If a first revision fills `max_replicas`, its replacement waits as in zones-1.
