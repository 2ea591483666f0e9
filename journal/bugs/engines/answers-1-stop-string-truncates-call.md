# A stop string removed the closing brace of a call (answers-1)

**Found by.** An independent model tester, in the fix of connectors-5.

**How it showed.** On vLLM, `stop: ["}\n"]` gave arguments without their last brace, and `stop: [".<"]` lost a final period.

**Cause.** The stop string matched in markup that the parser had consumed, and the agent removed what only looked like its start.

**Fix.** Arguments that are valid JSON lose no partial match. A match that ends in the end-of-turn token removes only the text of
that token.

**Test.** `tests/agent/test_answer.py`, `test_stop_string_that_matched_in_markup_removes_no_output`.

**Cost.** One `/detokenize` request after a stop string with `<`.
