# A completion with `max_tokens: null` ends after 16 tokens (answers-6, unchanged)

**Found by.** An independent model tester, in the fix of engines-14. The report is lost. All that is known of it is that it
concerned a null field whose handling the script of engines-14 requires. `max_tokens` is the only null field in that script, so the
rest of this file is inferred from the script and the code.

**How it shows.** At ce442ee, the null reached the engine, and llama.cpp generated until the model stopped: 101 tokens in
engines-14. Now the answer ends after 16 tokens, with `finish_reason: "length"`.

**Cause.** The agent treats null as an absent limit, and a completion without a limit gets OpenAI's default.

**Why it stays.** The script of engines-14 expects at most 16 tokens for this request. By the leads of that report, vLLM 0.36 also
turns the null into 16, so a null that was passed on would add 16 tokens with each resume. The answer says that it is truncated,
and the changelog has the upgrade step.

**Test.** `tests/http_engine/test_fidelity.py`, `test_completion_with_a_null_limit_gets_the_default`.

**Cost.** A client that used null for "no limit" must send a number.
