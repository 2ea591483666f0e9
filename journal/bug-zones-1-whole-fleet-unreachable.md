# zones-1: a fleet that no router reached at all counted as ready

An independent model tester found this gap in the fix of records-3, on real processes. Every request was refused, and nothing was launched in the
one region that the router reached.

**Cause.** A router without any replica is not ready, and only ready routers were evidence.

**Fix.** A router whose only fault is that it reaches no replica is evidence too, if its directory is current. A region without any link is avoided
as a whole, so that no load time is spent on its other zones.

**Test.** `test_router_that_reaches_no_replica_gets_replicas_in_an_untried_region` in tests/controller/test_unreachable_zones.py.

**Cost.** If the router itself is at fault, untried zones get machines, within `max_replicas`. For the same reason nothing is retired until some zone
has a link, so a fleet at `max_replicas` waits for the partition to end. The last test in that file shows this, and is expected to fail.
