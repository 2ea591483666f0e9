# Behind HAProxy, requests hung when a router's machine vanished

**Found.** An independent model tester cut a router's power in a network namespace. 13 requests at 40 requests/s got no byte until the client's timeout of 60 s.

**Cause.** Until its health check fails, HAProxy writes new requests to idle connections. TCP sends no keep-alive probe while a connection has unacknowledged data, and retransmits for about 15 minutes.

**Fix.** `tcp-ut 10s` on each `server` line. HAProxy 2.6.12 ignores it on `default-server`. In the tester's set-up, none hung, and all 60 affected attempts ended within 14.1 s.

**Test.** `test_request_on_an_idle_connection_to_a_vanished_router_ends` drops the router's packets with a socket filter. Both cases time out without the option.
