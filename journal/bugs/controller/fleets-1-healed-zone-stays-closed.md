# fleets-1: a healed zone got no launch for 300 s, although the floor needed it

An independent model tester found this regression at bf54ba4, on real processes. After two outages of the router's route, the floor's third region returned after 296 s.

**Cause.** A zone that had flapped was closed like one that is unreachable now, without the exceptions for the floor.

**Fix.** It is avoided only while a stable offering sells. If `min_regions` needs its region, it gets a probe unless that region has a serving replica.
If nothing else sells, it is open and its replicas count. The policy would otherwise replace each new replica there until `max_replicas`.

**A second cause.** Under the `on-demand` policy, spot offerings counted as selling, because the policy never tries them.

**Test.** `test_floor_returns_in_a_healed_zone_that_it_needs` in tests/controller/test_unreachable_zones.py.
