# A penalty caused a needless replay on llama.cpp (answers-3, partly fixed)

**Found by.** An independent model tester, in the fix of known-13.

**How it showed.** After a cut, a stream with a seed and a penalty paused for as long as it had run.

**Cause.** It was replayed to keep its penalty, although llama.cpp's penalties count the prompt too.

**Fix.** There, such a stream is continued. The pause in the original script is now 1.0 s.

**Test.** `tests/http_engine/test_resume.py`, `test_penalty_that_a_continuation_keeps_does_not_cost_a_replay`.

**Cost.** None. Other replays still have that pause.
