# After a cut, the answer ran past its stop string (engines-8, known-45)

**Found by.** An independent model tester. The removed assertion (known-45) came from the history of the tests.

**How it showed.** With `include_stop_str_in_output`, a cut inside `</execute>` gave a second command, marked complete.

**Cause.** Engines match stop strings only in generated text. The agent delivered the start of one if it did not have to remove
it, and otherwise after one more event.

**Fix.** What the client has never ends in the start of a stop string, on any engine.

**Test.** `tests/http_engine/test_fidelity.py`, `test_chat_equals_the_engines_own_after_any_cut`, and its random answers. The
assertion is back in `tests/agent/test_answer.py`.

**Cost.** A run of tokens that each could begin a stop string waits until it ends.
