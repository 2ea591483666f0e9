# Text waited for the ledger, and streams wait for a prefill (known-30, partly fixed)

**Found by.** The project's own journal and documents.

**How it showed.** Text beside a withheld call, and the last held text of /v1/messages and /v1/responses, waited for the ledger's
grant. Streams also pause for another request's long prefill.

**Cause.** That text was part of the completion marker. The pause is in the scheduler of the engine.

**Fix.** The text goes out before the commit. The pause remains.

**Test.** `tests/http_engine/test_fidelity.py`, `test_held_text_before_a_call_does_not_wait_for_the_ledger`. The pause has a test
in `tests/agent/test_progress.py` that is expected to fail.

**Failed attempt.** The agent reported paused streams as stalled, which made that test pass. But each such move uses one of a
stream's three resumes. With a router and five agents, a stream that three reported pauses had moved ended with `replica_failed` at its first
real failure, while the unmoved one completed. Each move also costs a cold prefill, which pauses the streams of the next replica. The
attempt traded a pause for a failure, and was undone.

**Cost.** None.
