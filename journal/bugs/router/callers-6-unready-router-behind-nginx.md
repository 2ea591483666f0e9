# Behind nginx, a router without replicas kept its clients and their retries

**Found.** An independent model tester found it by cutting one of two routers off from the agents. 20 of 40 requests failed after three attempts.

**Cause.** nginx's TCP proxy reads no `/readyz`, and the SDK retried on the same connection.

**Fix.** `no_replicas` has `Connection: close`. The documented block uses round robin, because `least_conn` would prefer the router that sheds its connections.
Clients now end up at the healthy router, and the tester's script completed 38 of 40.

**Second fix.** A request on a new connection still failed if all its attempts reached that router, about one in eight for two routers. Such a router now
[closes its listener](../../decisions/isolated-routers.md) while another has replicas.

**Test.** `test_router_without_replicas_asks_for_a_retry_on_a_new_connection` in `tests/router/test_overload.py`. `test_nginx_avoids_a_router_without_replicas_while_another_has_some` in
`tests/deploy/test_proxy_failover.py`.

**Cost.** While a router has no replica, each retry needs a handshake.

**Not kept at first.** Closing the listener without evidence: in an outage of all replicas, clients would get a refused connection instead of the documented 503 with `Retry-After`.
Closing after `ledger_unavailable`: the handshakes would delay the streams without an ID, which such a router still serves.
