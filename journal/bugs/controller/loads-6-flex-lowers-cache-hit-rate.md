# Flex requests bought machines through the cache hit rate (loads-6)

**Found.** An independent model tester ran uncached flex prompts beside cached standard ones. The needed replicas rose from 0.3 to 2.8.

**Cause.** The hit rate covered all answers, but the controller applies it to the standard prompts alone.

**Fix.** Routers leave flex answers out of it.

**Test.** The flex case of `test_prompt_counts_once_unless_the_engine_rejects_it` in `tests/router/test_demand_counts.py`.

**Cost.** The hit rate in status, and the metrics of engines' prompt tokens, no longer include flex.
