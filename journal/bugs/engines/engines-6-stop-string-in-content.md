# The stop string stayed in the content (engines-6)

**Found by.** An independent model tester.

**How it showed.** 10 of 20 short answers with reasoning ended in `\nObservation`, their stop string.

**Cause.** The agent removed the stop string from a delta's last key. vLLM serializes `content` before `reasoning`.

**Fix.** Deltas are put in the order of generation: reasoning, content, calls. If a parser has consumed the end of the stop
string, its start is removed too.

**Test.** `tests/http_engine/test_fidelity.py`, `test_chat_equals_the_engines_own_after_any_cut`, and its random answers.

**Cost.** None.
