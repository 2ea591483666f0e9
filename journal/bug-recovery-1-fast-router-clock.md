# recovery-1: one fast router clock blocked UUIDv7 IDs for hours

**Found by.** An independent model tester.

**Symptom.** A router's host was 8 hours ahead, and a client there sent one UUIDv7. After the retention, every current
UUIDv7 got 400.

**Cause.** The first fix of known-25 accepted an ID that either clock found current, and trimmed by the later clock.

**Fix.** No ID is accepted ahead of the server's own clock, which also decides trims. If the routers find such an ID
current, the server gives no verdict, and stops until the clocks agree.

**Test.** `tests/ledger/test_watermark.py`,
`test_fast_routers_stop_a_server_only_for_an_id_that_would_raise_the_watermark`. It fails without the fix.

**Costs and limits.** If the server and a client are ahead together for a whole retention, current IDs are still refused
until that time. A lower watermark would let the trimmed ID complete again.
`test_id_that_a_fast_server_accepted_does_not_block_current_ones` is expected to fail.
