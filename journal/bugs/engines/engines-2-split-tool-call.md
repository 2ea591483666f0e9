# A non-streaming reply had one tool call split into two (engines-2)

**Found by.** An independent model tester.

**How it showed.** With 10 tokens per event, 6 of 10 replies had one call with only a name and another with only arguments.

**Cause.** The first array of calls was adopted as it came, although one event can hold two items with the same `index`.

**Fix.** Every array is merged by index.

**Test.** `tests/http_engine/test_fidelity.py`, `test_chat_equals_the_engines_own_after_any_cut`, and its random answers.

**Cost.** None.
