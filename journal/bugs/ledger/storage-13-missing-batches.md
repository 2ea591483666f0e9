# storage-13: missing batches blocked a ledger forever

**Found by.** An independent model tester.

**Symptom.** After an interrupted `--discard-log` and a plain recovery, the ledger waited for the retention without end.

**Cause.** Expiry needed two readable batches, and the log had one.

**Fix.** Missing batches were committed before the first readable one was constructed, so they expire by that batch's
log time. The watermark rises above its latest UUIDv7 time.

**Test.** `tests/ledger/test_log.py`, `test_missing_batches_block_a_recovered_log_for_only_the_retention`. It fails at
ce442ee.
