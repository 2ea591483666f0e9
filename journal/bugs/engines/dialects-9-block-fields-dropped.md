# `is_error`, `title` and `context` never reached the model (dialects-9)

**Found by.** An independent model tester.

**How it showed.** Requests that differed only in one of these fields gave the same prompt, so a failed tool looked successful.

**Cause.** The schema named the fields that someone had thought of, and ignored all others.

**Fix.** The three fields become text. The rest of the kind is in [the review of all fields](../../decisions/request-fields.md).

**Test.** `tests/agent/http_engine/test_messages.py`: `test_model_learns_that_a_call_failed` and `test_document_has_its_title_and_context`. Both failed before.
