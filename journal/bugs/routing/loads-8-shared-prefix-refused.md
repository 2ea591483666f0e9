# Single turns with a cached system prompt are refused on a half-idle fleet (loads-8, open)

**Found.** An independent model tester saw 0.4 to 4% of such requests refused at 37% of the prefill rate, and 11 to 15% beside a flex job.

**Cause.** From the code: without follow-up turns, routers assign no conversation keys, and a request without one is charged for its whole prompt.
Only the observed prefill rate corrects that, and uncached prompts pull it back.

**Fix.** None was attempted. Keeping the keys on for shared prefixes would change the placement, credit and CPU cost of all single-turn traffic.

**Test.** `test_cached_system_prompt_of_single_turns_causes_no_refusal` in `tests/router/test_long_prompts.py` is expected to fail.

## Later

Agents now index prompts without a key, and near workers ask them. That fixes it once an agent has seen a hit ([the decision](../../decisions/priority-limits.md)).
