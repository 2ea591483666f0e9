# A run of punctuation arrives at once (tokens-4, open)

**Found by.** An independent model tester, as a cost of the fix of callers-7.

**How it showed.** With tools on llama.cpp, a table's separator row gave a gap of 18 tokens, and 3 before that fix.

**Cause.** Punctuation waits for a word, since the parser may have split its last token.

**Not fixed.** The gap is better than the corrupted answer. Not built: earlier punctuation could go out once the next event shows that
its token was whole. The relay of typed events would first have to release only some of what it holds.

**Test.** `tests/http_engine/test_split_tokens.py`, `test_run_of_punctuation_does_not_arrive_at_once`, is expected to fail.
