# A cut changed the limit of a completion with `max_completion_tokens` (sdks-4)

**Found by.** An independent model tester.

**How it showed.** On vLLM, a completion with `max_completion_tokens: 10` had 16 tokens without a cut, and 15 or 23 after one.

**Cause.** vLLM ignores that field on /v1/completions. The agent took it for the limit, as llama.cpp does.

**Fix.** The agent sends it as `max_tokens`, as it does `n_predict`. If the request has both, the one that the server prefers
applies. A first version let it override `max_tokens` on vLLM too, which could raise a client's limit.

**Test.** `tests/http_engine/test_fidelity.py`, `test_completion_has_the_same_limit_after_a_cut_under_either_name`.

**Cost.** On vLLM, that field now takes effect in a completion without `max_tokens`.
