# Behind HAProxy, a router's drain sometimes caused a 502 (drains-1, partly fixed)

**Found.** An independent model tester saw one 502 in about 270 drains. With about 500 new connections per second and router, 3 of 80 drains had one or two.

**Cause.** A worker accepts what waits and then closes its listener. The kernel resets a connection that arrives in between. HAProxy has sent the request by then,
so it may not retry. It learned of the drain only up to 0.5 s after the listener had closed.

**Fix.** A router with a `weight_port` answers `drain` there for 1 s before its workers stop listening. None of 80 drains had a 502.
Since that is weak evidence, a patched build also slept for 20 ms before the close: 6 of 6 drains had 502s without the fix, and none of 6 with it.

**Test.** `test_draining_router_listens_until_haproxy_has_read_its_weight_port` in `tests/router/test_supervisor.py`.

**Cost.** Such a router drains up to 1 s longer.

**Open.** Direct clients, nginx and a second copy on the same ports can still meet the reset. No request has been read then, so a retry is safe.
For a second copy, `net.ipv4.tcp_migrate_req = 1` prevents it: on the patched build, none of 6 replacements had a 502, against all 6 without.
`test_connection_that_arrives_as_the_listener_closes_is_not_reset` in `tests/router/test_listener.py` is expected to fail.

**Not kept.** By reasoning: a socket filter that drops new handshakes first would delay by a second more connections than are now reset.
