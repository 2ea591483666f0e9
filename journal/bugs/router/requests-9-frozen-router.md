# Behind HAProxy, a frozen router's streams lasted 6 hours

**Found.** An independent model tester found it, as a regression of [the fix of clients-13](clients-13-haproxy-timeout.md).
Before, they ended after 630 s.

**Cause.** One timeout applied to all requests.

**Fix.** Requests with `"stream": true` have 630 s again. This is partial: HAProxy sees only about 15 KB of a body. HAProxy 2.6
cannot choose a timeout by the response. The open streams of a stopped router now [end after 30 s](known-8-stopped-worker.md) whatever
their size. HAProxy's timeouts remain for requests that it sends in the 3 s before its checks fail, and for a process that cannot be killed.

**Test.** `test_stream_of_a_frozen_router_ends` in `tests/deploy/test_proxy_endings.py`, with an expected failure for a long body.

**Cost.** HAProxy waits for the start of each body, and searches it.
