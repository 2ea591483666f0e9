# transport-4: one client's transcript stalled every replica in turn

**Found.** An independent model tester presented a valid cursor with 2 million empty entries. Each agent blocked on decoding them until its link closed,
and the router then tried the next. 6 of another key's 12 streams failed, and the others paused for up to 13 s.

**Cause.** A reconnect skipped the JSON scanner's verdict, so only the limit on bytes applied. The agent then decoded the transcript twice.

**Fix.** The router counts the transcript's `[` and its other delimiters, which are two passes in C. It allows 3 and 32 for each token of the request's limit plus 1,024.
A longer transcript is discarded unread. The cursor's replica may still deliver the answer, and a continuation gets `410 stream_lost` with the reason.
The agent decodes a client's transcript once instead of twice, except on `/v1/messages` and `/v1/responses`.

**Rejected.**

- Counting lines: the decoder also accepts values that share a line, and one entry can hold millions of token IDs.
- The scanner's fixed limit of 200,000 arrays: an honest answer of 131,072 tokens with token IDs has more.
- A 400 for the reconnect: an answer with many choices can exceed the bound honestly, and its replica needs no transcript.

**What remains.** At the default limit of 32,768 tokens, one decoding took this CPU time. A thread would hold the interpreter's lock for most of it, and was not tried.

| Transcript | Agent | Router's usage count |
| --- | --- | --- |
| Honest, with token IDs | 0.06 s | 0.02 s |
| 101,376 entries, the most that pass | 0.28 s | 0.06 s |
| 540,000 `"restart"` entries | 0.23 s | 0.04 s |
| One entry with 180,000 labels | 0.24 s | 0.001 s |

**Test.** `test_transcript_beyond_the_token_limit_reaches_no_agent` in `tests/router/dispatch/test_reconnect_limits.py`. The tester's script passes.
