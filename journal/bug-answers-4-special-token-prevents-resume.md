# A sampled answer that spells a harmless special token is not resumed (answers-4, open)

**Found by.** An independent model tester, in the fix of engines-4.

**How it showed.** A cut after `<filename>`, a special token of the test model, ended with `replica_failed`.

**Cause.** The agent continues from no text that spells a special token, and a sampled replay differs.

**Fix.** None. The fix of engines-4 stays, since this is an explicit error and that was a crash of several engines.

**Test.** `tests/http_engine/test_fidelity.py`, `test_sampled_answer_that_spells_a_special_token_resumes`, which is expected to
fail.

**Other options.** Not attempted: refusing only tokens that end a turn. `/tokenize` does not say which those are.

**Cost.** The client must retry.
