# Behind a load balancer, overflow served nothing once the fleet was empty (geo-1)

**Found by.** An independent model tester.

**How it showed.** A reclaim took both replicas. HAProxy answered 81 of 81 requests with `no_routers` for a whole load time, while the overflow endpoint was idle.

**Cause.** `/readyz` and the weight port counted only replicas.

**Fix.** A router is ready if its directory lists no ready replica and the overflow endpoint has affordable capacity. It still reports no replica to the controller,
which must not take its requests for a sign that replicas are reachable.

**Rejected.** Counting any overflow link: a router that is cut off from a healthy fleet would keep its share of the clients, and refuse all beyond `max_streams`.

**Remains.** Replicas that vanish without a notice stay listed until the controller removes them. Routers are unready for that long.

**Test.** `tests/end_to_end/test_overflow.py`, `test_router_without_replicas_is_ready_only_if_the_whole_fleet_has_none`. It failed before.
