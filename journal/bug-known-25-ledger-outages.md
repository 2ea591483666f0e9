# known-25: fast routers' clocks or a trimmed full store stopped a ledger

**Found by.** The project's own journal and documents.

**Symptom.** A correct ledger stopped if most routers' clocks were over 60 s ahead. A ledger that started after a full
store had been trimmed waited about as long as the outage had lasted.

**Cause.** The ledger stopped on any such disagreement, although clients' IDs could show that it was right. A full store
accepts no record of a trim, so a new server could not tell it from a loss.

**Fix.** The ledger refuses only a UUIDv7 that sides with the routers. A full store's trim also deletes the key
`ledger/trims-recorded`, which each ordinary trim writes.

**Test.** `test_fast_routers_cost_only_an_id_that_would_raise_the_watermark` in
`tests/ledger/test_watermark.py`, and `test_server_that_starts_after_a_full_store_was_trimmed_resumes_at_once` in
`tests/ledger/test_log.py`.

**Costs and limits.** One small write per trim. If the store is still full, a restarted ledger measures further expiry
from the last append, since no later time could be stored.
