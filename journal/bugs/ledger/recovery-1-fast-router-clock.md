# recovery-1: one fast router clock blocked UUIDv7 IDs for hours

**Found by.** An independent model tester.

**Symptom.** A router's host was 8 hours ahead, and a client there sent one UUIDv7. After the retention, every current
UUIDv7 got 400.

**Cause.** The first fix of known-25 accepted an ID that either clock found current, and trimmed by the later clock.

**Fix.** No ID is accepted ahead of the server's own clock. If the routers find such an ID current, it gets a retryable
error. The first version stopped the server instead (disks-2).

**Test.** `tests/ledger/test_watermark.py`, `test_fast_routers_cost_only_an_id_that_would_raise_the_watermark`. It fails
without the fix.
