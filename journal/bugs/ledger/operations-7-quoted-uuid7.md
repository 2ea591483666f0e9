# operations-7: a quoted UUIDv7 completed twice across the upgrade

**Found by.** An independent model tester.

**Symptom.** A quoted UUIDv7 that completed on 8852ef3 completed again after the retention.

**Cause.** 8852ef3 stored no time for it, so trimming it raised no watermark.

**Fix.** The age check of storage-16 refuses it. Since such an ID can be dated 60 s ahead, batches of earlier releases
are kept 60 s longer.

**Test.** `tests/ledger/test_watermark.py`, `test_uuid7_that_was_stored_without_its_time_never_completes_again`. It
fails at ce442ee.
