# Resumed thinking had no signature (sdks-5)

**Found by.** An independent model tester.

**How it showed.** After a cut on llama.cpp, Anthropic's SDK assembled `signature: None`, which its own types reject.

**Cause.** llama.cpp sends its empty signature at the end of the block. In a continuation the agent composes that end, and omitted it.

**Fix.** The agent sends an empty signature before it closes a block of thinking.

**Test.** `tests/http_engine/test_fidelity.py`, `test_thinking_that_a_continuation_closes_has_a_signature`.

**Cost.** None.
