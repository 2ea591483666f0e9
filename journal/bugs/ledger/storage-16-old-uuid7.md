# storage-16: a UUIDv7 older than the retention was served

**Found by.** An independent model tester.

**Symptom.** An unused UUIDv7 of four retentions' age got 200 instead of 400.

**Cause.** Age was checked only against the watermark, which follows trimmed IDs.

**Fix.** An unknown UUIDv7 must also be within the retention by the ledger's clock or the routers' median clock. Nothing
is stored, so a wrong clock has no lasting effect.

**Test.** `tests/ledger/test_watermark.py`, `test_unused_uuid7_expires_although_nothing_later_was_trimmed`. It fails at
ce442ee.
