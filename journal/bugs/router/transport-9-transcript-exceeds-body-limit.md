# transport-9: a reconnect got 413 for an accepted request

**Found.** An independent model tester cut the connection of a request just under `limits.max_body_bytes`. The answer was lost with `body_too_large` in 3 of 3 runs.

**Cause.** The transcript follows the JSON in a reconnect's body, and counted toward the same limit.

**Fix.** The header declares the transcript's size, and the body may exceed the limit by that much, up to 32 MiB. The cursor authenticates the JSON, so that part was within the limit once.
32 MiB is 1 KiB per token at the default token limit, and fits into a frame to an agent together with the largest body. [transport-4](transport-4-forged-transcript.md) bounds its entries.

**Rejected.** Attaching without the transcript after a 413. It would not help the transports of 0.4.0, and the answer would be lost with its replica.

**Cost.** A key's holder can upload 32 MiB more per request, within the budget for reconnects.

**Test.** `test_transcript_does_not_count_toward_the_body_limit` in `tests/router/dispatch/test_reconnect_limits.py`. The tester's script passes.
