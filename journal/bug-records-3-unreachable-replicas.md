# records-3: replicas that no router reached counted as ready

An independent model tester found it at e2c5e91, on real processes. Status was `healthy` while routers reached 4 of a floor of 6, and
nothing was launched.

**Cause.** Missing links only caused a warning.

**Fix.** A zone is unreachable once none of its replicas has had a link for 10 s while routers serve. If a router is down, its whole region
must lack links. Its replicas count neither in status nor for the policy, and nothing is launched there. They wait for the partition to end,
but after 45 s give way to a rollout, a cordon or a successor that needs the slot.

**Rejected.** Judging each replica. Workers link to subsets, so a healthy replica may have no link, and an image that blocks the routers would
be replaced until `max_replicas`. One unreachable replica in a reachable zone therefore still counts, and status warns of it.

**Tests.** tests/controller/test_unreachable_zones.py. An expected failure there shows that open case.

**Cost.** The replicas and their successors are both paid for during the partition. `degraded` follows 10 s after the links close.
