# HAProxy closed idle connections before its clients did

**Symptom.** `test_traffic_leaves_a_slow_a_stopped_and_a_dead_router` failed once in CI with a broken pipe on its last request. It had passed in every earlier run.

**Cause.** The shipped file set no `timeout http-keep-alive`, so HAProxy used `timeout http-request`, which is 10 s. aiohttp reuses a connection for 15 s, oldest first.
In a passing run, the test's oldest pooled connection had been idle for 9.36 s at that request. On a slightly slower machine, the request met the close.
Any client that pools for over 10 s could meet it, and HTTP libraries do not retry a POST.

**Fix.** The idle timeout is 120 s, like the router's own. The failing test is unchanged. A new one reuses a connection after 16 s, and failed before.
A client that pools without a limit can still meet the close, as with any HTTP server. The OpenAI and Anthropic SDKs and the transports retry that.
