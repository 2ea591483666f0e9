# A continuation repeated the random draws of the answer's start (resumes-2)

**Found by.** An independent model tester, in the fix of answers-4.

**How it showed.** Of 40 random digits that were cut after 20, 71% of the second half repeated the first.

**Cause.** The continuation had the first attempt's seed, from which the engine started its generator again. That had always been so
for a client's seed and for llama.cpp's `--seed`. The agent's own seed extended it to every sampled stream on llama.cpp.

**Fix.** A sampled continuation gets a seed derived from the original one and the length of its prefix. A replay keeps the original.

**Test.** `tests/http_engine/test_sampler_state.py`, `test_each_continuation_draws_other_random_numbers`.

**Cost.** None.
