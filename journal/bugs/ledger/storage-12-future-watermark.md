# storage-12: a clock that was once ahead refused UUIDv7 IDs for hours

**Found by.** An independent model tester.

**Symptom.** A ledger wrote its first batch with a clock 8 hours ahead. All current UUIDv7 IDs then got 400, and no
command helped.

**Cause.** The first batch, a halt and a recovery each stored a clock reading in a watermark that never fell.

**Fix.** The first batch stores none, since the age check of storage-16 replaces it. `recover-ledger` resets a watermark
that is over 15 minutes ahead of its clock, but never below a recorded ID (see disks-3). The ledger's `/readyz` and
`/status` name a watermark that is over 2 minutes ahead.

A fast server also accepted a fast client's ID, and a retention later trimmed it into the watermark. A batch is now trimmed
only once its IDs are old by the routers' clock too. Refusing IDs ahead of the routers was rejected: to the server this
looks exactly like slow routers, which would then stop all UUIDv7 IDs.

**Test.** `tests/ledger/test_watermark.py`, `test_first_batch_stores_no_clock_reading` and
`test_recovery_repairs_a_stored_watermark_that_is_hours_ahead`. Both fail at ce442ee, as does
`test_id_that_a_fast_server_accepted_does_not_block_current_ones`.

**Costs and limits.** An operator's clock that is under 15 minutes ahead delays UUIDv7 IDs by that much.
While the server
is ahead of the routers, the log can be longer by the difference. If the server, most routers and a client are ahead for a
whole retention, nothing in the service shows it, and a lower watermark would let the trimmed ID complete again. The
runbook then has the operator empty the store. `test_id_that_every_clock_found_current_does_not_block_later_ones` is
expected to fail.
