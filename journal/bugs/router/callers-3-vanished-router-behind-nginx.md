# Behind nginx, the streams of a vanished router never ended

**Found.** An independent model tester found it by dropping the routers' packets. A stream was still open after 150 s.

**Cause.** nginx sends nothing to a router during a stream, and the documented block enabled TCP keep-alives only toward the client.

**Fix.** The block has `proxy_socket_keepalive`. nginx has no timers for that side, so the guide sets the host's. The tester's script, in a network namespace
with those settings, got an error after 10.1 s.

The same guide now sets `tcp_tw_reuse`. A TCP proxy cannot reuse upstream connections, and each closed one holds a port for 60 s: with 100 local ports, nginx served
100 of 400 consecutive clients without it, and 400 with it.

**Test.** `test_nginx_probes_its_connections_to_a_router` in `tests/deploy/test_proxy_endings.py`.

**Cost.** The timers apply to every socket of the host that enables keep-alives without its own. The client's side therefore has its own.
