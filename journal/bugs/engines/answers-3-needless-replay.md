# A penalty or a thinking budget caused a needless replay (answers-3)

**Found by.** An independent model tester, in the fix of known-13.

**How it showed.** After a cut, a stream with a seed and a penalty paused for as long as it had run.

**Cause.** It was replayed to keep its penalty, although llama.cpp's penalties count the prompt too. So do both engines' thinking
budgets.

**Fix.** These streams are continued, and so are those with `frequency_penalty` on vLLM (known-13). The pause in the original
script is now 1.0 s.

**Test.** `tests/http_engine/test_resume.py`, `test_penalty_that_a_continuation_keeps_does_not_cost_a_replay`, and
`tests/http_engine/test_sampler_state.py`, `test_continuation_keeps_the_samplers_state_without_a_replay`.

**What remains.** A deterministic answer with a schema, or with `presence_penalty` on vLLM, is still replayed, because a
continuation would change it. The latter has a test that is expected to fail.

**Cost.** None.

## After 0.3.0

The pause cannot be removed through these APIs. `presence_penalty` needs the set of generated tokens, which no field of vLLM 0.32 or SGLang 1.0.2 supplies, and
`logit_bias` would [count a recurring token twice](known-13-resumed-answer-differs.md). The answer is right, or an explicit error.

| Way to avoid the replay | Why it fails |
| --- | --- |
| A bias for the prefix's tokens, beside the engine's penalty | A token that recurs is penalized twice: a wrong distribution. |
| That bias without the engine's penalty | New tokens get none, so each new distinct token needs a new request. For 300 tokens with 150 new ones, that is 150 prompts to tokenize and queue, and each is a cut for the parser. |
| Forcing the prefix with a grammar | It is generated token by token, so it pauses as long as a replay. |
| A logits processor of our own | It must be installed in the engine, which spotmesh does not build. |

The wrong answer that this ID also covered, a default `repetition_penalty` on SGLang, [is fixed](known-13-resumed-answer-differs.md#after-030), also below the probe's resolution.
