# geo-8: warming long conversations blocked live turns on healthy replicas

**Found.** An independent model tester gave one of four idle replicas a notice, with idle conversations of 48,000 tokens. A quarter to a third of the other replicas' cached turns were refused or late.

**Cause.** An idle queue took a warming of any length, so each successor read prompts of 2.4 s back to back.

**Fix.** An idle replica takes a warming only if a request behind it would still be admitted in time. The agent decides, because only it knows how much of the prompt is cached.

**Rejected.** The limit of 0.6 s for idle replicas too. `test_conversation_is_served_from_a_cache_before_and_after_the_end_of_a_notice` then failed, since its prompt was no longer warmed although that harms nobody.
Warming in growing prefixes was not tried.

**Result.** In six runs of the tester's script no turn was refused. Four had no late turn. Two had 4 late turns of 34 and 38, which fails the script's limit of 10%.
In the one that was traced, all four were first turns after the script's restart of their router, and took exactly one cold prefill. So they missed the cache, and did not wait behind a warming.
One of three controls had such a turn too. Why they missed was not traced.

**Cost.** A conversation whose prefill takes longer than about a second is not warmed, so its first turn after the notice is late.

**Test.** `test_idle_replica_warms_no_prompt_that_makes_a_request_late` in `tests/agent/cache/test_warming.py`.
