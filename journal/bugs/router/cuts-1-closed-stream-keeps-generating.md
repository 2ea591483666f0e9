# cuts-1: a stream that its client had closed generated for 75 s

**Found.** An independent model tester found it as a regression of [transport-7](transport-7-detached-answer-stopped.md). A call was cancelled within one round trip, or after a move that the application had not read.

**Cause.** A cancellation names the answer by its cursor. The client had none, or an old one, so the replica saw only a closed connection, and waited for a reconnect.

**Fix.** After a closed connection, the replica waits only 3 s if the client may lack the cursor. That is so if it has never presented it, and the answer is either under 1.5 s old,
or is a resume that could be continued again. The agent decides this alone, so it also works with the routers and transports of 0.4.0.

**Rejected.** A cancellation by request ID. It reaches any worker, which does not know the replica, and the transports of 0.4.0 do not send it.

**What remains.** An answer that cannot move is lost, as in 0.4.0, if its connection is reset within 1.5 s and no reconnect follows within 3 s.
A close that the router notices later than that, as behind some TCP proxies, and a cancellation that goes to a dead router, still leave the generation running for 75 s.

**Test.** `test_answer_stops_soon_if_its_client_may_have_closed_without_its_cursor` in `tests/agent/streams/test_retention.py`.

**late-1.** Another independent model tester showed that this rule also stopped a non-streaming answer that had moved once, at every later outage of its client. Such a client has no text, so each time the answer began again: 7 starts, and no end in 45 s.
Its transport reads every cursor at once, so it now has the rule of a new answer. The test is `test_moved_answer_without_a_stream_keeps_generating_for_an_absent_client`, which fails without that change. The tester's script and its control pass.
