# voters-3: a full fleet drained a replica that had recovered from two hangs

**Found by.** An independent model tester, on real processes. It was a regression of the fix of [holds-1](holds-1-recurring-hang.md).

**Symptom.** At `max_replicas`, with a demand of 3.5 of 4 replicas, two hangs of 6 s that were 70 s apart caused 14% refusals for a load time.

**Cause.** The second hang started a replacement, which in a full fleet drains the replica before its successor starts.

**Fix.** A repeated hang starts a replacement only if the fleet has a free slot at that time.

**Test.** `test_full_fleet_keeps_an_engine_that_recovered_from_two_hangs` in `tests/controller/test_replacement.py`.

**Cost.** A full fleet keeps an engine whose hangs recur, unless it works for under 75% of its peers' time.
