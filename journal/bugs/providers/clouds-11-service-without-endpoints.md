# clouds-11: the chart's Service refused connections while no replica was ready

**Found by** an independent model tester, by reading the chart and kube-proxy.

**How it showed.** After a total loss, clients would get a connection error instead of 503 `no_replicas` with `Retry-After`, for a whole load time.

**Cause.** Every router failed `/readyz`, and kube-proxy rejects connections to a Service without endpoints.

**Fix.** The chart probes routers at `/readyz?service`. It also passes if the router lacks only replicas, follows the control store, and sees no ready replica there. A router that alone cannot reach the replicas still leaves the Service. An older image ignores the query.

**Cost and limits.** A router's Pod is now ready before the first replica is. The Service still has no endpoint while the store lists replicas that no router reaches, or while it is unavailable during a total loss.

**Rejected.** `/healthz` and `publishNotReadyAddresses`, which would send clients to routers that start, drain or are cut off.

**Tests.** `test_router_of_an_empty_fleet_passes_only_the_service_probe` and `test_routers_stay_in_the_service_while_no_replica_is_ready` fail without the fix. No test runs kube-proxy.
