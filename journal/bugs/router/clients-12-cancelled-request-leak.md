# Each request cancelled before its head leaked 1.8 KB

**Found.** An independent model tester found it. A worker grew by 10 MiB per 6,000 such requests.

**Cause.** The probe for a half-close left a closure that refers to its connection. Only the full collection, every three hours,
frees such a cycle.

**Fix.** `close()` removes the closure.

**Test.** `test_request_that_is_cancelled_before_its_head_needs_no_garbage_collection` in `tests/router/test_client_isolation.py`.
The tester's case stays at 35 MiB.

**Cost.** None.

[A later fix](requests-3-tcp-proxy-disconnect.md) replaced the closure with a count.
