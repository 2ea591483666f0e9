# `include_reasoning: false` was ignored in relayed chats (core-4)

**Found by.** An independent model tester.

**How it showed.** With an engine that ignores the field, a chat with `logprobs` or `n: 2`, or a non-streaming chat with tools, returned its whole reasoning.

**Cause.** Only assembled answers removed it. A relayed reply did so only where the agent itself had asked for the reasoning.

**Fix.** The relay removes the reasoning from every event and reply. It also removes the log probabilities and token IDs of an event that has reasoning
or precedes the answer's first output, since they would spell it.

**Cost.** A whole reply that had reasoning has no log probabilities at all, as on vLLM.

**Test.** `tests/agent/http_engine/test_relay.py`, `test_relayed_chat_has_no_reasoning_that_the_client_excluded`. It failed before.
