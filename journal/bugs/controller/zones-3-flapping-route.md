# zones-3: a flapping route from the routers cancelled every successor

An independent model tester found this gap in the fixes of records-3 and records-6, on real processes. The floor was missed in 75% of the samples.

**Cause.** One report with a link cleared all memory of the zone's outage.

**Fix.** Zones have an outage history, as replicas do. After a second outage within 300 s, the policy neither counts nor launches replicas there
until 300 s pass without one. Status still shows the present count. An outage of all zones at once is not recorded, because it would close them all.

**Test.** `test_floor_returns_beside_a_region_whose_route_flaps` in tests/controller/test_unreachable_zones.py.

**Cost.** Such a zone's replicas and their successors are both paid for.
