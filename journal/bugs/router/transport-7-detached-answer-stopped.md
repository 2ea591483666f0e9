# transport-7: an answer was lost although its replica never failed

**Found.** An independent model tester took a client's network down for 6 s, or paused an application for 15 s while its router was killed.
Answers with `logprobs`, `n: 2` or hidden reasoning ended with `stream_lost`, in 5 of 5 runs.

**Cause.** An agent stopped a generation 3 s after its client's connection had ended, or 10 s after its worker's. Transports retry for 60 s.

**Fix.** A detached answer runs for 75 s, which is as long as a finished one is retained. A replica at its rated streams still stops it after 3 s,
but only if the client could have it continued elsewhere. The memory cap also takes the others last. [cuts-1](cuts-1-closed-stream-keeps-generating.md) has the exception.

**Rejected.** Stopping every detached answer on a busy replica. That loses an admitted answer to make room for a new request, and replicas are busiest just after a failure.

**Cost.** If a client's process dies, its generations run for up to 75 s instead of 3 to 4 s. On a busy replica that applies only to answers that cannot move.
A client that closes its stream sends a cancellation, which still stops it at once. A drain can take 75 s longer.

**Test.** `test_answer_without_a_client_generates_only_for_its_grace_period` in `tests/agent/streams/test_retention.py`. It had the old times as its expectation. Both of the tester's scripts pass.
