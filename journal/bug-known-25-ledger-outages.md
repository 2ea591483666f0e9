# known-25: fast routers' clocks or a trimmed full store stopped a ledger

**Found by.** The project's own journal and documents.

**Symptom.** A correct ledger stopped if most routers' clocks were over 60 s ahead. A ledger that started after a full
store had been trimmed waited about as long as the outage had lasted.

**Cause.** The ledger judged a UUIDv7 by its own clock alone, so it had to stop on a disagreement. A full store accepts
no record of a trim, so a new server could not tell it from a loss.

**Fix.** A UUIDv7 is accepted if either clock finds it current. A full store's trim also deletes the key
`ledger/trims-recorded`, which each ordinary trim writes.

**Test.** `test_server_whose_clock_differs_from_the_routers_judges_uuid7s_correctly` in `tests/ledger/test_service.py`,
which fails at ce442ee, and `test_server_that_starts_after_a_full_store_was_trimmed_resumes_at_once` in
`tests/ledger/test_log.py`.

**Costs and limits.** A client whose clock is as wrong as one of the two is served. One small write per trim. If the
store is still full, a restarted ledger measures further expiry from the last append, since no later time could be
stored.
