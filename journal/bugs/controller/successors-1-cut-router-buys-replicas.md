# successors-1: one router without a route made the controller buy machines repeatedly

An independent model tester found this regression of records-3's fix, on real processes. 10 machines were bought every 35 s for a fleet of 50.

**Cause.** The healthy router's subset was full, so only the other router dialed its home replicas. Their missing links were blamed on them, and so were their successors'.

**Fix.** A single replica is judged only if every router dials it: the fleet is small, or has one router. A revision without any link is still judged in any fleet.

**Test.** `test_router_without_a_route_buys_no_successors_in_a_large_fleet` in tests/controller/test_unreachable_zones.py.

**Cost.** One unreachable replica of a large fleet with several routers counts, with a warning. To judge it, agents would have to report which routers link to them.
