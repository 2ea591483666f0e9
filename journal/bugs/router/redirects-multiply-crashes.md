# A request that kills agents reached 12 replicas

**Cause.** Each router allowed a response four failed replicas, and a transport follows two [redirects](checks-6-local-failure.md). A non-streaming request went to three routers too, after each one's 503.

**Fix.** The router reports each replica that fails with the response, in `: spotmesh-lost COUNT`. The client returns the count with each exchange, and the fourth ends the response at any router.
An engine that only refuses the request does not count, so a router that reaches only such engines still redirects.

The count is not in the signed cursor. A reply restores the client's earlier cursor, and a non-streaming request may have none. A client that lies gains nothing over sending a new request.

**Test.** `test_request_that_kills_agents_reaches_four_replicas`.
