# `truncation: auto` prevented every resume (answers-5)

**Found by.** An independent model tester, in the fix of connectors-3.

**How it showed.** A cut of a /v1/responses stream with a prompt of three words ended with `replica_failed`.

**Cause.** The field alone sealed the stream.

**Fix.** The resume fails only if the continued prompt and the token limit could fill the context.

**Test.** `tests/http_engine/test_fidelity.py`, `test_automatic_truncation_prevents_a_resume_only_if_it_could_apply`.

**Cost.** None.
