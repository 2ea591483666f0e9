# storage-3: a recovery left the watermark too low

**Found by.** An independent model tester.

**Symptom.** UUIDv7 IDs completed twice after a halt by a slow clock, after a backup of a halted log was restored, and
after resharding from a machine with a slow clock.

**Cause.** The watermark came from one unchecked clock reading, and `recover-ledger` kept that of a halted head.

**Fix.** Every recovery raises the watermark, but only provisionally. The first server to append waits until its clock
is within 60 s of the routers' median, and raises the watermark to 60 s after the later of them. It keeps a higher
provisional value (disks-3). The median of the three clocks was rejected:
operator and ledger often share a host, and so a wrong clock.

**Test.** `tests/ledger/test_watermark.py`. The cases with a wrong clock or a halted backup fail at ce442ee.

**Costs and limits.** UUIDv7 IDs are refused for 60 s after the shard resumes, instead of after the halt.
