# A cut inside unparsed reasoning lost `</think>` (sdks-6)

**Found by.** An independent model tester.

**How it showed.** On llama.cpp with `reasoning_format: none`, an answer that was cut inside its reasoning ended without `</think>`.

**Cause.** The reasoning arrives as content, and the template renders continued content after a closed, empty block.

**Fix.** Such a chat is replayed. The server's own `--reasoning-format none` has the same effect, and `/props` reports `none` under any
setting. The probe detects it: the template renders continued reasoning, and the next token arrives as content.

**Test.** `tests/http_engine/test_fidelity.py`, `test_content_that_may_be_reasoning_is_never_continued`. The probe was checked on real llama.cpp.

**What remains.** By reading, SGLang without a reasoning parser, and vLLM without one where it cannot continue from token IDs, render such
a prefix in the same way. Neither was tried.

**Cost.** The pause of a replay, or an error if it differs. Streams of the other two APIs do not resume where that setting applies (parsers-3).
