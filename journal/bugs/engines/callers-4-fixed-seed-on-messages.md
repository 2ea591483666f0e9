# A continuation on /v1/messages repeated the answer's start (callers-4)

**Found by.** An independent model tester.

**How it showed.** With llama.cpp's `--seed`, the random digits after a cut were those at the start of the answer.

**Cause.** A continuation gets another `seed` (resumes-2), but llama.cpp ignores that field on /v1/messages.

**Fix.** If `/props` shows a fixed seed, a sampled stream of that API is sealed, so a cut ends it with an error.

**Test.** `tests/http_engine/test_sampler_state.py`, `test_message_whose_continuation_would_repeat_random_draws_is_sealed`.

**Cost.** Those streams do not resume. They do without `--seed`.
