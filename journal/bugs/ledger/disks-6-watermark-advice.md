# disks-6: the advice for a watermark a few minutes ahead did not help

**Found by.** An independent model tester.

**Symptom.** After `recover-ledger` from a machine 13 minutes ahead, current UUIDv7 IDs got 400. `/readyz` advised
repeating the command, which changed nothing.

**Cause.** The advice began at 2 minutes, and the reset at 16.

**Fix.** Such IDs get a retryable error, which status counts, and `/readyz` advises the command only if it would reset
the watermark.

**Test.** `tests/ledger/test_service.py`,
`test_watermark_of_a_fast_recovery_gives_a_retryable_error_and_advice_that_helps`.

**Costs and limits.** The IDs are still refused for up to 16 minutes, so the original script still fails. That is the safe side of
two cases that look the same. Resetting any
watermark was rejected: one host that is a few minutes slow, and runs the command, the ledger and a router, would then
lower a correct one (disks-3).
