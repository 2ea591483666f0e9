# records-3: replicas that no router reached counted as ready

An independent model tester found it at e2c5e91, on real processes. Status was `healthy` while routers reached 4 of a floor of 6, and
nothing was launched.

**Cause.** Missing links only caused a warning.

**Fix.** A zone is unreachable once none of its replicas has had a link for 10 s while routers serve. If a router is down, its whole region
must lack links. Its replicas count neither in status nor for the policy, and nothing is launched there. They wait for the partition to end,
but after 45 s give way to a successor that needs the slot, or to a rollout or cordon once the others meet the floor and the demand.
That condition was missing at first, as a second model tester suspected: a command then ended them without successors.

**A single replica.** Judging each replica was rejected at first: workers link to subsets, so a healthy replica may have no link, and an image that
blocks the routers would be replaced until `max_replicas`. Both have an answer. Each replica has a home worker that always dials it, so a missing link is
evidence while every router is ready and reads the slot records. And such an image counts as a failed boot (fleets-7). After 20 s without a link,
while another replica of its zone has one, it no longer counts. It gives way after 45 s like an unreachable zone, and otherwise ends after `silent_replica_timeout_s` plus a load time.
With 32 or more linked replicas and several routers, or a stopped one, such a replica still counts (fleets-6, successors-1), and status warns of it.

**Tests.** tests/controller/test_unreachable_zones.py.
On real processes with one replica's port blocked, routers stayed at 5 of a floor of 6, and now regain it within 70 s, also at `max_replicas`.

**Cost.** The replicas and their successors are both paid for during the partition. `degraded` follows 10 s after the links close.

**Later.** With [the health model](../../decisions/health-model.md), such a replica of a large fleet gets a successor after 45 s.
