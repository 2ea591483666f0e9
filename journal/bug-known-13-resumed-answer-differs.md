# A resumed answer differs from the uncut one (known-13, partly fixed)

**Found by.** The project's own journal and documents.

**How it showed.** At temperature 0, 54 of 227 cuts on llama.cpp and 48 of 229 on vLLM gave other wording, among them 31 of
llama.cpp's 34 schema answers.

**Cause.** Some state is not in a continued prompt: the code fence that llama.cpp removes from JSON, penalties, and thinking
budgets. The rest is the engine's arithmetic, which varies with the batch.

**Fix.** A chat or completion with such state, and with temperature 0 or a seed, is replayed from its start. The client gets only
what follows its text. If the replay differs, it is discarded and the answer is continued as before.

**Test.** `tests/http_engine/test_fidelity.py`, the case `penalty`, and
`test_replay_that_diverges_is_discarded_for_a_continuation`.

**Other options.** Replay cannot remove the rest: on vLLM, 29 of 30 answers differed although they started again from the
unchanged request ([the sweep](resumable-answers.md#the-sweep)). Sampled answers still restart penalties and budgets.

**Cost.** The pause of such a resume is as long as generating the prefix.
