# disks-3: a slow host discarded the watermark of a recovery

**Found by.** An independent model tester.

**Symptom.** After a restore, the host of the ledger and a router started 20 minutes behind. 10 of 10 UUIDv7 IDs completed
twice.

**Cause.** The fix of storage-12 let a server reset a recovery's watermark that was 15 minutes ahead of it and the routers.
Those can be one clock.

**Fix.** A server only raises the watermark. `recover-ledger` resets one that is 15 minutes ahead of its own clock, and the
first server raises it again. So one correct clock among the operator's, the server's and the routers' protects the IDs.

**Test.** `tests/ledger/test_watermark.py`, `test_slow_server_and_routers_keep_the_operators_watermark`.

**Costs and limits.** A server cannot tell this case from a recovery with a fast clock, which now has to be repeated with a
correct one. Until then current UUIDv7 IDs get 504, and `/readyz` names the watermark.
