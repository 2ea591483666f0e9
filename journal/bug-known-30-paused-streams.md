# Text waited for the ledger, and streams wait for a prefill (known-30, partly fixed)

**Found by.** The project's own journal and documents.

**How it showed.** Text beside a withheld call, and the last held text of /v1/messages and /v1/responses, waited for the ledger's
grant. Streams also pause for another request's long prefill.

**Cause.** That text was part of the completion marker. The pause is in the scheduler of the engine.

**Fix.** The text goes out before the commit. The pause remains.

**Test.** `tests/http_engine/test_fidelity.py`, `test_held_text_before_a_call_does_not_wait_for_the_ledger`. The pause has a test
in `tests/agent/test_progress.py` that is expected to fail.

**Other options.** Not built: moving the paused streams would turn one long prompt into a cold prefill for every stream of its
replica.

**Cost.** None.
