# The request that counts tokens failed a resume under a schema (answers-2)

**Found by.** An independent model tester, in the fix of known-14.

**How it showed.** On llama.cpp, JSON that was cut after a character of several tokens ended with `replica_failed`.

**Cause.** The baseline for the count is the continued message `a`, which the schema does not allow.

**Fix.** Requests that count a prefix have no `response_format`. If the engine rejects one, the estimate stays and the answer
continues.

**Test.** `tests/http_engine/test_fidelity.py`,
`test_request_that_only_counts_tokens_neither_violates_a_grammar_nor_fails_a_resume`.

**Cost.** None.
