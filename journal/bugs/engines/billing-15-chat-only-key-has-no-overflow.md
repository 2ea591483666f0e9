# An endpoint key for chats only gave no overflow (billing-15)

**Found by.** An independent model tester.

**How it showed.** The endpoint answered `/v1/completions` with 403, and 0 of 45 chats overflowed.

**Cause.** The idle probe used that path every 3 s, and changed paths only after other errors. Each 403 set the agent's limit to 0. A client's completion would have done the same.

**Fix.** A 401 or 403 lowers the limit only on the path that made the agent ready. The idle probe changes its path after any refusal.

**Test.** `tests/agent/overflow/test_probes.py`: `test_only_a_path_that_the_key_lacks_is_refused_without_lowering_the_limit` and
`test_idle_probe_leaves_a_path_that_the_key_lacks`. Both failed before.
