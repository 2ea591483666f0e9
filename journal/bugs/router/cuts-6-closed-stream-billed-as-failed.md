# cuts-6: a stream that its client closed was billed as `failed`

**Found.** An independent model tester closed transports' streams at a router with four workers. 11 of 32 had the outcome `failed`, with `stream_superseded`.

**Cause.** The cancellation reached another worker, and the replica then cut the owner's stream before the owner had noticed the close.

**Fix.** A superseded exchange counts as `cancelled`, as it would after a hang-up. A client that still listens gets the same error as before.

**Test.** `test_stream_that_is_cancelled_through_another_worker_does_not_count_as_failed` in `tests/router/dispatch/test_reconnect_limits.py`.
