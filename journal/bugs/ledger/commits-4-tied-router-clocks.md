# commits-4: one slow host outvoted the other of two routers

**Found by.** An independent model tester.

**Symptom.** A host with the ledger and one of two routers was minutes behind. Current UUIDv7 IDs got 400, and after a
recovery on that host, 10 of 10 completed twice.

**Cause.** The server broke the routers' tie with its own clock, so that host had two votes.

**Fix.** Both medians count. The later one decides disputes and a recovery's watermark, and the earlier one trimming.

**Test.** `tests/ledger/test_watermark.py`,
`test_slow_host_of_operator_server_and_one_of_two_routers_does_not_outvote_the_other`.

**Costs and limits.** One fast router of two looks the same, so it lengthens a recovery's refusals by its lead. From 15
minutes, the shard waits until the clock is corrected. If one
slow host runs the command, the ledger and most workers, no clock shows the error.
