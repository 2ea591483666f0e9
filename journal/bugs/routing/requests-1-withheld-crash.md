# A request that crashed engines inside a tool call reached four

**Found.** An independent model tester found it, as a regression of [the fix of
engines-10](engines-10-blame-without-evidence.md). 11 of 40 other streams failed, five of them with `engine_failed`.

**Cause.** Being served for 0.5 s counted as progress, although withheld output is generated again.

**Fix.** Only output that a resume keeps is progress. The agent reports the withheld tokens at a cut, and a second failure without
progress is evidence at the same count, within 2 tokens or 5%. Without counts, durations are compared as before. A stream that
advanced on four engines at first ended with the retryable error. A retry would crash four more, so it ends with `engine_failed` again. A suspect's wait for a replica also stays below `stall_timeout_s`, which
it had exceeded with a very long TTFT target.

**Test.** `test_withheld_output_is_blamed_only_for_failures_at_the_same_token` in `tests/router/test_resume.py`.

**Cost.** `Cut` has one more field, which 0.2.0 ignores.

**Not kept.** Counting all tokens of an attempt: with text before the call, the request still crashed three engines.
