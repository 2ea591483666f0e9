# carried-2: an answer with hidden reasoning was lost with its router and its replica

**Found.** The manual listed it under what a transport cannot repair. An independent model reviewer counted it as lost data.

**Cause.** With `include_reasoning: false`, the transcript has text that the client must not read. So the client's copy had only seals, and nothing could continue from it.

**Fix.** The agent encrypts each record's entries with AES-GCM. The key derives from the cluster token and the response's ID, so an entry is valid in no other response.
The router decrypts the transcript only when it starts a continuation, since most reconnects need none. It refuses a forged entry. It also refuses a repeated one,
with which a client could exceed [the bound on transcripts](transport-4-forged-transcript.md). Transports treat entries as opaque, so those of 0.4.0 gain too.
A router of 0.4.0 passes the encrypted entries on, and the agent then refuses the continuation as before.

**A mistake in the first version.** It assumed that the client had the transcript with which a replica started. But entries reach the client only with its next event,
so those of a replica that failed during the hidden reasoning were missing. An independent model tester found that gap. Each encrypted entry now names its offset in the transcript,
a replica's first one repeats the whole transcript, and the router refuses a gap.

**Rejected.**

- Plain entries: the reasoning would be on the wire of a request that excluded it.
- Keeping a stopped answer's transcript on its replica: that does not survive the replica.
- Decrypting in the agent: router and agent would have transcripts of different sizes, which both the output count and billing compare.

**Cost.** Only these answers pay. Each record has one encryption, 32 bytes for the nonce, the offset and the tag, and a third more for base64. Its length shows the length of the hidden text.

**What remains.** An answer that cannot move at all is still lost with its replica. That is known-29, and does not depend on the router.

**Test.** `test_answer_with_hidden_reasoning_survives_its_router_and_its_replica` and the test of the gap, in `tests/router/dispatch/test_reconnect_limits.py`.
