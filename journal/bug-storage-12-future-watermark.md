# storage-12: a clock that was once ahead refused UUIDv7 IDs for hours

**Found by.** An independent model tester.

**Symptom.** A ledger wrote its first batch with a clock 8 hours ahead. All current UUIDv7 IDs then got 400, and no
command helped.

**Cause.** The first batch, a halt and a recovery each stored a clock reading in a watermark that never fell.

**Fix.** The first batch stores none, since the age check of storage-16 replaces it. After a recovery, a watermark that
is over 15 minutes ahead of both the server and the routers is reset, but never below a recorded ID. So `recover-ledger`
repairs an affected log. The ledger's `/readyz` and `/status` name a watermark that is over 2 minutes ahead.

**Test.** `tests/ledger/test_watermark.py`, `test_first_batch_stores_no_clock_reading` and
`test_recovery_repairs_a_stored_watermark_that_is_hours_ahead`. Both fail at ce442ee.

**Costs and limits.** An operator's clock that is under 15 minutes ahead delays UUIDv7 IDs by that much.
