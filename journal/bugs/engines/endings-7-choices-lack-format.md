# One choice's call removed the output format from the others (endings-7)

**Found by.** An independent model tester, in the fix of endings-1.

**How it showed.** On llama.cpp, with `n: 4`, tools and a strict schema, the choices without a call were free text.

**Cause.** The draft was delivered if any choice had a call.

**Fix.** That combination gets a 400 that names `n`.

**Rejected.** Delivering the draft only if every choice has a call: otherwise no choice could make one, which is endings-1.

**Test.** `tests/agent/http_engine/test_call_draft.py`, `test_several_choices_with_tools_and_a_format_are_refused`. It failed before.
