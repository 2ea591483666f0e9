# known-51: members replaced the source of an interrupted recovery

**Found by.** The project's own journal and documents.

**Symptom.** If `recover-store --source` died between its promises and its seed request, the members could seed from the
most advanced log instead.

**Cause.** A promise did not record the source. The entry's other half, an ignored stop request, was already fixed by
df3e6e9.

**Fix.** The promise stores the source's name with the generation. Until a log has reached that generation, the members
wait, and `/readyz` names the unfinished command.

**Test.** `tests/store/test_member_recovery.py`, `test_members_do_not_replace_the_source_of_an_interrupted_recovery`. It
fails at ce442ee.
