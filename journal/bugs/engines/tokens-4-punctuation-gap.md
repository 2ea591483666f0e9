# A run of punctuation arrived at once (tokens-4)

**Found by.** An independent model tester, as a cost of the fix of callers-7.

**How it showed.** With tools on llama.cpp, a table's separator row gave a gap of 18 tokens, and 3 before that fix.

**Cause.** Punctuation waited for a word, since the parser may have split its last token.

**Fix.** What a parser holds of a token is the start of its next event, and begins as markup does. So held punctuation goes out once
the next event begins with a character that opens no markup, such as `-`, `|` or `=`. The list names the safe characters, because a
wrong entry would bring callers-7 back, while a missing one only delays text.

**Test.** `tests/http_engine/test_split_tokens.py`, `test_run_of_punctuation_does_not_arrive_at_once` and
`test_cut_in_a_run_of_punctuation_is_continued`.

**Cost.** Punctuation still waits for one token. A run that has only other characters, such as `[[[["`, still waits for a word.
