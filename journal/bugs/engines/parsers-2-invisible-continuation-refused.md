# A continuation without visible text is refused (parsers-2, open)

**Found by.** An independent model tester, as a regression of the fix of sdks-3.

**How it showed.** With tools on vLLM, a cut after the last visible text of a response was an error. The rest was whitespace in one
event, or part of a character at the token limit.

**Cause.** Such a continuation has more tokens than events, as has one that the parser dropped. These APIs report no token IDs.

**Not fixed.** Allowing one token per character of whitespace would let an indented `[0]` be dropped unseen, by a parser that skips
whitespace. The error is better than that truncated answer.

**Test.** `tests/http_engine/test_leading_calls.py`, `test_continuation_that_is_one_event_of_whitespace_is_not_taken_for_dropped`, is expected to fail.
