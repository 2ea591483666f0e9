# stress-4: after a router's death, reconnects with large prompts were refused or lost

**Found.** An independent model tester killed one of two routers, with prompts of 500 KB. About 300 of 510 cut streams had a reconnect refused, and 4 or 5 answers were lost.

**Cause.** A reconnect uploads its prompt again, and shared the 128 MiB for uploads with new requests. Its body was also scanned again. While it backed off, its replica stopped the generation.

**Fix.**

- A reconnect's upload is charged to the memory for open requests, of which such uploads may take half: about 820 MiB by default. One key may take seven eighths of that, since a cursor cannot be verified before its body has arrived.
- New requests leave a sixteenth of the worker's memory to reconnects.
- A reconnect's body is not scanned while it arrives.
- [The replica keeps the answer](transport-7-detached-answer-stopped.md).

The budget of each key now lasts only while a request uses it, which also fixes review-11, a leak of 176 bytes per key.

**Result.** The tester's script needs 12 cores. On four, its generators were 47 s late, and at a quarter of the rate still too late. So it ran with an eighth of the rate and of the memory, once each:

| | Cut streams | Had a reconnect refused | Lost | Pause at p99 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 60 | 31 | 0 | 0.7 s |
| Now | 66 | 0 | 0 | 0.5 s |

**Cost.** New requests have 8% less memory. The uploads still take CPU time, so pauses at full size remain. Attaching with the cursor alone would remove them, and was not built.

**Test.** `test_reconnect_has_memory_when_new_requests_have_none` in `tests/router/dispatch/test_reconnect_limits.py`.
