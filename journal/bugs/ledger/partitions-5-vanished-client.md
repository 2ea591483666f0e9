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

**Open.** The commit must precede the last event, so some interval before it is always unacknowledged. Waiting for the acknowledgement of all earlier
output would add a round trip to every answer, and leave the commit's own duration. Freeing the ID afterwards could complete it twice, because a lost
acknowledgement looks like a lost answer (known-5). `test_id_of_a_client_that_vanishes_just_before_the_end_can_be_retried` is expected to fail.
