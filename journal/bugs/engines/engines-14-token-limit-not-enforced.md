# `limits.max_tokens` did not bound answers (engines-14, clients-14)

**Found by.** Two independent model testers.

**How it showed.** Under a limit of 32, a chat without `max_tokens` had 191 tokens, and a completion with `max_tokens: null` had
101.

**Cause.** The router only validated a given limit, and the agent tested for the key, not for its value.

**Fix.** On all four APIs, the agent sends the configured limit with a request that has none, unless the context is smaller. vLLM
rejects a limit that exceeds the rest of its context. The agent then sends the request without it, since the context bounds that
answer.

**Test.** `tests/http_engine/test_fidelity.py`, `test_configured_limit_bounds_a_request_without_one`.

**Other options.** Not built: closing the connection at the limit would overshoot with several tokens per event, and cannot bound
a reply that is not streamed.

**Cost.** A rejected request without a limit reaches the engine twice. The limit replaces a default of the server.
