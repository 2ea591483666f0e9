# zones-1: a fleet that no router reached at all counted as ready

An independent model tester found this gap in the fix of records-3, on real processes. Every request was refused, and nothing was launched in the
one region that the router reached.

**Cause.** A router without any replica is not ready, and only ready routers were evidence.

**Fix.** A router whose only fault is that it reaches no replica is evidence too, if its directory is current. A region without any link is avoided
as a whole, so that no load time is spent on its other zones.

**Test.** `test_router_that_reaches_no_replica_gets_replicas_in_an_untried_region` in tests/controller/test_unreachable_zones.py.

**Cost.** If the router itself is at fault, untried zones get machines, within `max_replicas`.

## At `max_replicas`

Nothing was retired until some zone had a link, so a full fleet waited for the partition to end. Now, after `silent_replica_timeout_s` without any link, one
replica is terminated if an untried zone can take its successor. Once routers reach that successor, the others follow.
`test_long_partition_of_a_full_fleet_moves_one_replica_to_an_untried_region` shows it.
On real processes, with a timeout of 60 s and a load of 10 s, the floor returned after 109 s. Before, it had not after 140 s.

**Cost.** If the router is at fault and recovers during that load, the fleet lacks one replica until the load ends.

**Open.** The floor returns after that timeout and two load times, not after a load time plus 60 s. No rule can meet that bound. A router that reaches
nothing and a fleet that nothing reaches give the controller the same inputs, until a machine has loaded elsewhere. Meeting the bound in the second case means
terminating the whole floor within 60 s, which in the first case turns a short fault of a router into an outage of a load time.
`test_full_fleet_that_no_router_reaches_moves_to_an_untried_region` is expected to fail.

**Later.** With [the health model](../../decisions/health-model.md), a fleet that is larger than its floor moves one replica after 45 s, and that test passes. A fleet at its floor still waits.
