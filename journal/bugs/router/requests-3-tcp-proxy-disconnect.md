# Behind a TCP proxy, a disconnect used up the request's ID

**Found.** An independent model tester found it, as a regression of [the fix of known-35](known-35-half-close.md). Every retry
got 409.

**Cause.** The proxy acknowledged the single byte that probes for a hang-up, so no reset came.

**Fix.** The router sends the four bytes of `HTTP`, one per sweep, and commits only after the last. This covers plaintext too.

**Test.** `test_behind_a_tcp_proxy_only_a_client_that_still_reads_uses_up_its_id` in `tests/router/test_partitions.py`.

**Cost.** A half-closed request with an ID takes up to 2 s if its answer is ready before its head is sent.
