# Tool calls reached the client before the answer was whole (engines-5)

**Found by.** An independent model tester.

**How it showed.** With `n: 2`, or after reasoning that the engine cannot continue, the client got a whole call and an error, and
then the call again in its retry.

**Cause.** Withholding was treated as a means of resuming, so answers that could not resume skipped it.

**Fix.** It applies to sealed and to opaque answers too. In an opaque one, each choice is held from its first withheld output.

**Test.** `tests/http_engine/test_fidelity.py`, `test_call_waits_for_the_marker_in_an_answer_that_cannot_resume`.

**Cost.** These calls no longer stream, unless `engine.withhold` says so.
