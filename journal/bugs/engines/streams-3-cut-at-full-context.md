# A cut after the token that filled the context failed a whole answer (streams-3)

**Found by.** An independent model tester.

**How it showed.** On all three chat APIs, the stream ended with `replica_failed` instead of `length`.

**Cause.** The agent compared the prefix only with the request's limit, and the engine rejected a prompt that filled its context.

**Fix.** A prefix that exactly fills the context is at its limit too. /v1/messages and /v1/responses then take their final events
from a request without the prefix.

**Test.** `tests/http_engine/test_fidelity.py`, `test_cut_after_the_token_that_fills_the_context_ends_the_answer`.

**Cost.** None. On those two APIs the count is that of the events, so the error remains if one event had several tokens.
