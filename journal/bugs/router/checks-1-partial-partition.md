# A cut connection and a partial partition lost the answer

**Found.** An independent model tester found it. A transport lists routers A and B, and B cannot reach one replica. The connection to the healthy A breaks once.
A cut at the marker got `409 request_completed`, a cut with `n=2` got 410, and a plain answer was generated again, with the client's text billed as prompt.

**Cause.** The transports counted a router whose exchange was cut as having been asked. And B took a replica that it could not reach for lost.

**Fix.** The transports remember the router that last delivered the answer, and return to it after a 409 or 410.
After a broken connection, other routers get an attach-only reconnect, which they refuse instead of continuing from the client's text.
A single URL may be a load balancer, so it is asked three times.

**Tests.** `tests/client/test_partial_partition.py` (all eight cases failed before), and the router sequences in `tests/client/test_response.py`.

**Cost.** By reasoning, not measured. None if the second router reaches the replica, or if the first fell silent.
If a killed router and its replica are both lost: one refused connection and one more request, without backoff.
That connection takes 1.75 s if the router closed its connections and then stopped responding.

**Limit.** After a silence, and behind a single URL, a router that cannot reach the replica still continues a movable answer from the client's text. It first needs [the claim](congested-clients.md).

**Not kept.** By reasoning. Counting only refusals leaves the plain answer generated twice.
Always reconnecting to the same router first would delay every stream of a dead router, and would spend the reconnects after a commit timeout on the router that lacks the ledger.
