# A request that was cancelled before its first token got its prompt refunded

**Found.** An independent model tester closed requests during the prefill. A key with 6,000 tokens per minute had 100,000 read in 15 s.

**Cause.** The limit was settled with the usage record's counts, which are 0 before the first token.

**Fix.** The prompt's estimate stays charged, unless the engine rejects the request as invalid. The bill still has no tokens for such a request, as the manual says: the customer has received nothing.

**Cost.** A request that the service fails before its first token also uses up its prompt's share of the limit.

**Test.** `test_prompt_of_a_request_that_is_cancelled_before_its_output_stays_charged` in `tests/router/dispatch/test_token_accounting.py` failed before.
