# known-5: an ID can be used up without a complete response (open)

**Found by.** The project's own journal and documents.

**Symptom.** The ID is committed, but the grant or the end of the answer never arrives. Every retry gets 409.

**Cause.** The commit must precede the completion marker, and answers are not stored.

**Fix.** None. If a router or connection fails at the end, nobody knows whether the marker arrived, so freeing the ID
could complete it twice. A worker that gave up after 8 s does know, and could revoke its commit. That was not built: it
needs a record that cancels another, which ledgers of ce442ee would not apply in the same way during an upgrade.

**Test.** `tests/ledger/test_service.py`, `test_id_whose_grant_never_reached_its_worker_can_be_retried`, is expected to
fail.
