# Resumed answers were complete with invalid arguments (known-15)

**Found by.** The project's own journal and documents.

**How it showed.** 2 of 229 resumed answers on vLLM had an extra brace in the arguments of a call.

**Cause.** vLLM's parsers damage a call if the model writes its tag while it reasons ([the
sweep](../../decisions/resumable-answers.md#the-sweep)).

**Fix.** A continuation whose arguments are not JSON ends with an error, or starts again if it does not stream, unless a limit or
a stop string ended it. Without a cut, the client gets what the engine returned, once an abort is ruled out.

**Test.** `tests/http_engine/test_fidelity.py`, `test_arguments_that_are_not_json_pass_only_in_the_engines_uncut_answer`.

**Other options.** Not built: a repair would guess what the model meant, and refusing uncut answers would fail clients that return
the parse error to the model.

**Cost.** A model's own invalid call fails after a cut.
