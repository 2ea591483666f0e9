# A client whose network failed silently lost its request ID

**Found.** An independent model tester found it. It got 18 of 500 tokens, and every retry ended with 409 `request_completed`.

**Cause.** The router committed the ID although TCP had been retransmitting for 24 s.

**Fix.** The commit waits while the router holds unsent output for the client, or TCP has timed out on data or on keep-alive
probes. Those probes run during requests with an ID and without streaming. For an unreachable client the claim is released, so a
retry can complete elsewhere. If the client returns first, the original attempt commits.

**Test.** `test_id_of_an_unreachable_client_completes_once_it_retries_or_returns` in `tests/router/test_partitions.py` drops
packets with a socket filter.

**Cost.** One system call per ID, and a probe every 2 s without streaming. A slow reader gets the end up to 0.5 s later. A failure
within one retransmission timeout of the end, or about 3 s without streaming, still uses up the ID. So does one behind a proxy,
which acknowledges for the client.
