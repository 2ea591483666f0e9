# After a reload of HAProxy, clients stayed on the old routers

**Found.** An independent model tester found it, as a regression of the change for Node's SDKs. Once the old router drained, they
got 503 without end.

**Cause.** `close-spread-time infinite` kept every connection on the old process.

**Fix.** That process now sends `Connection: close`, except to `fetch` clients, which get a keep-alive timeout that makes them
leave.

**Test.** `test_reload_moves_clients_and_sends_fetch_no_connection_close` in `tests/deploy/test_proxy_endings.py`.

**Cost.** None.
