# A sampled answer that spells a special token was not resumed (answers-4, partly fixed)

**Found by.** An independent model tester, in the fix of engines-4.

**How it showed.** A cut after `<filename>`, a special token of the test model, ended with `replica_failed`.

**Cause.** The agent continues from no text that spells a special token, and a sampled replay differed.

**Fix.** On llama.cpp, a sampled chat or completion gets a seed from its completion ID, so that its replay draws the same sample. A
server with its own `--seed` keeps that. vLLM continues chats from token IDs, which have no such problem.

**Test.** `tests/http_engine/test_sampler_state.py`, `test_sampled_answer_that_spells_a_special_token_resumes`. Its case for
/v1/messages, which has no replay, is expected to fail.

**Other options.** Continuing from a harmless special token would still give the model a control token where it wrote text.

**Cost.** The pause of a replay. If the engine's arithmetic changes a sampled token, the stream still ends with an error.
