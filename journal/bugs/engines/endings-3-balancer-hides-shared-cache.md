# A load balancer hid an overflow endpoint's shared cache from the probe (endings-3)

**Found by.** An independent model tester, in the fix of carried-14.

**How it showed.** An endpoint that ignores `cache_salt` and has two servers in round-robin order passed the probe. One key then got 384 cached tokens for another's prompt.

**Cause.** Each prompt was sent only twice in a row, so its repeat always reached the other server.

**Fix.** One prompt is sent under 16 salts, so any 15 servers get it twice. The timing test follows, when all of them have it.

**Cost.** About 28,000 prompt tokens each time an agent becomes ready, instead of 9,000.

**Remains.** More than 15 servers in strict turn, or so many at random that no two of 16 requests meet.

**Test.** `tests/agent/overflow/test_probes.py`, the three cases with `backend_count`. They failed before.
