# Behind HAProxy, a disconnect did not cancel a request

**Found.** An independent model tester found it. A client that timed out and retried got 409 `request_completed`, and never an
answer.

**Cause.** HAProxy kept the router's connection open, so the answer was committed.

**Fix.** `option abortonclose`.

**Test.** `test_disconnect_cancels_a_request_without_streaming` in `tests/deploy/test_proxy_endings.py`. Its first version
cancelled an aiohttp request, which passed with HAProxy and failed with nginx 1.22. The likely cause is that asyncio sends only
`close_notify` at first, while nginx waits for the TCP close. The test now closes TCP.

**Cost.** HAProxy may take a half-close for a disconnect.
