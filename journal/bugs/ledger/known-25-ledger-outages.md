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

**Costs and limits.** One small write per trim.

**A restart while the store is still full.** No later time can be stored, so the new server measured expiry from the last
append. Each worker now reports for how long it has seen a stalled server at the same head, by its monotonic clock, and the
server adds that. `test_server_that_starts_on_a_full_store_continues_from_the_workers_time` in
`tests/ledger/test_service.py` fails without it. If all routers restart too, only wall clocks remain, and a wrong one would
forget IDs early; `test_restart_on_a_full_store_does_not_delay_expiry` is expected to fail.

**After 0.4.0.** A server whose store is full now writes that time to the control store each second, and a starting server adds it like a worker's.
The test has moved to `tests/ledger/test_site_failures.py`, because it needs a control store, and passes. It fails without the record. Time in which no server runs still does not count.
