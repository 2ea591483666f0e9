# Output that no replica could continue was billed as 0 tokens (core-1, billing-3)

**Found.** Two independent model testers found it. A client set `presence_penalty`, or `top_logprobs` on `/v1/responses`, read 300 tokens and closed. The record had 0, and a key with 500 tokens per minute got 2,400 in 25 s.

**Cause.** The router counts an unfinished answer from its transcript, and the transcript stopped at the seal. Only the relay of opaque answers wrote entries with a count alone.

**Fix.** `AnswerOutput.add_delta` no longer accepts output without an entry, and `ResponseRelay` gives each release after the seal one with its count. At the router, `count_stream_usage` is the one source for the record and for the key's limit.
The same mistake had a second form: a finished opaque answer from a server without `usage` was recorded with 0 tokens. It now has the agent's own count.

**Not chosen.** A separate count in each frame would cost every token of every stream, and would have to survive resumes and reconnects as the transcript already does.

**Cost.** One short entry for each sealed event. In a loop of `add_text` and `take_output`, three alternating runs on shared cores gave 6.0, 6.7 and 4.6 µs before, and 5.2, 5.7 and 5.4 µs after: the difference is below the noise. Other streams are unchanged.

**Limit.** Events of `/v1/responses` have no count, so each counts as one token until the answer ends.

**Test.** `test_plain_stream_is_billed_and_charged_what_it_received` in `tests/router/dispatch/test_token_accounting.py`, over 13 kinds of request and three endings. 16 of its 39 cases failed before.
