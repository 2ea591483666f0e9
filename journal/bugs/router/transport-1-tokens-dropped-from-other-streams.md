# transport-1 and transport-2: one client's cut reconnect removed tokens from other keys' answers

**Found.** An independent model tester cut a transport's reconnect before the router had written a byte. Plain streams of another key then completed with 91 to 99 of their 100 tokens:
75 of 1,407 answers with a short router stall, and 19 of 1,769 without. If that client stayed away for 3 s, the worker ended too, and its log had only "exit code -9".

**Cause.** Three faults lined up.

1. A hang-up detached the stream from its link before it ended the stream. The link wrote its queued output, and the head failed an assertion on the closed connection. The stream stayed on the link, and raised at each later token.
2. The link had already taken its batch of chunks, so the exception discarded those of all later streams. In the tick, the same exception ended the worker.
3. Nothing compared what a client had received with what the agent had sent.

## Fix

**The trigger.** A hang-up ends the stream first, so its link writes nothing.

**Isolation.** Every call for one stream from a batch, tick, timer or ledger verdict ends only that stream if it raises, in the router and in the agent.
A stream's end releases its link, its claim and its place in the worker even if an earlier step raises. An output source that raises gives no further output, since it may have lost some.
A worker logs the exception that ends it before it closes its link to the supervisor.

**Proof.** A generation counts the bytes of its chunks and its transcript as they leave the engine's adapter. Each frame has both totals for its streams, and `Finish` has the final size of the chunks.
The router writes a chunk only if the written, present and held chunks add up to the agent's total. It compares the transcript's size before a resume. After an `Attach`, both counts start from the replay.
A mismatch is logged, and ends the stream with `internal_error`. A transport takes that for a cut, and continues from its own text.

The fields are trailing elements of existing messages. A router of 0.4.0 ignores them, and a stream from an agent of 0.4.0 is not checked.

## Rejected

| Option | Why not |
| --- | --- |
| A count only in `Finish` | A replica that dies sends none, so a resume would continue after the gap and complete. A transport that reconnects after a gap has a wrong offset, and the new exchange's count is right. |
| Also compare the client's transcript with the replica's at a reconnect | It misses answers without entries, and a gap followed by the loss of the replica. Checking before each write means that no client ever has text after a gap. |
| Counting in the agent's outbox | It would miss output that the outbox never took. |
| A checksum | It costs time per byte, and the links already have TLS. The fault to catch is a missing or repeated chunk. |

## Cost

The machine was shared and noisy. Runs alternated between the commit and its parent.

| Measurement | Before | After |
| --- | --- | --- |
| `ReplicaLink` alone, ns per send, from the encoded frame to a send that does nothing: 50 streams per frame | 417, 321, 392 | 896, 552, 619 |
| 12 streams per frame | 620, 471, 839 | 1,278, 1,174, 1,060 |
| 12 streams per frame, with two held flushes | 463, 348, 462 | 951, 720, 777 |
| `benchmarks.router --suites peak`, µs per token, flush interval 0.136 s | 6.28, 6.74, 7.02, 8.55 | 5.96, 7.10, 7.72, 8.83 |
| The same, 0.17 s | 4.95, 5.76, 6.16, 8.74 | 5.58, 5.80, 5.96, 9.60 |
| `benchmarks.simulation.engine`, the agent's µs per token of text | 4.13, 3.65, 3.62 | 4.64, 3.61, 3.68 |

So a send costs 0.2 to 0.7 µs more. At peak load a send carries four or five tokens, and all of the router's work is about 25 µs per send. That makes 1 to 3%, which is below the noise of the whole benchmark.
The agent's difference is below the noise too. A frame grows by two integers per stream.

## Tests

- `tests/router/streams/test_cut_exchanges.py` has the trigger, and cuts a transport's first, second and third exchange at each state, beside plain streams of another key. All seven cases fail on 0.4.0.
- `tests/router/streams/test_injected_faults.py` raises at 35 call sites, and drops a chunk in the router or the agent before a finish, a token, a handover, a replica's death or a cut.
- Both of the tester's scripts pass.
