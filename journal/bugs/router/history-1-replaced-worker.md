# After SIGTERM to a worker, its replacement closed new connections

**Found.** An independent model tester found it. 45 to 50% of new connections failed until the router was restarted.

**Cause.** The worker and the main process both shut down the listening socket. On a socket that does not listen, Linux keeps that
state, and accepted sockets inherit it.

**Fix.** Only a socket that listens is shut down. Such a worker was also replaced only after its drain, of up to 600 s, during
which a router with one worker refused connections. The replacement now starts when the drain begins.

**Test.** `test_socket_that_stopped_listening_twice_accepts_usable_connections_again` in `tests/router/test_listener.py`, and
`test_worker_that_gets_sigterm_is_replaced_while_it_drains` in `tests/router/test_supervisor.py`.

**Cost.** The draining worker's open streams are missing from the router's gauges and demand report.
