# A draft sends no `keepalive` (endings-8, open)

**Found by.** An independent model tester, in the fix of endings-1.

**How it showed.** On llama.cpp, a `/v1/responses` stream with tools and `text.format` had no event during a call of 27 s. So dialects-10 remains for such requests.

**Cause.** The draft withholds all its output, and its keep-alives with it.

**Fix.** None was tried. The opening events and keep-alives must come from outside the draft, and both the draft and the second answer must continue their sequence numbers.

**Test.** `tests/agent/http_engine/test_call_draft.py`, `test_long_draft_has_keep_alive_events`, an expected failure.
