# A client that missed the cursor of a move lost its answer

**Found.** An independent model tester silenced a transport's connection and killed the replica. 5 of 5 moved answers got `409 request_completed`, and 1 of 1,274 IDs in a mixed run.

**Cause.** A move gives the answer a new handle, and so a new commit token. The router commits that token without knowing whether the client has the new cursor.
The old cursor leads only to a continuation, which the ledger refuses.
The tester's answers ended within the silence timeout. By reasoning, longer ones are affected too while the router does not notice that the client has left: its answer is ahead of the continuation.

**Fix.** A router commits a handle that replaced another only in an exchange that presents its cursor. At the answer's end it sends `: spotmesh-acknowledge`
instead of committing, and the transport reconnects to the same router. This covers moves, handovers, rejected Starts and continuations.
The agent does not count the first worker as a holder of the Finish, so the second can still get consent to a revocation.

A continuation now also waits up to 2.5 s for its claim's verdict, and stops at `UNCONFIRMED`. Its output or its acknowledgment would otherwise replace the cursor
of a committed answer on a paused replica. The ledger withholds that verdict for up to 2 s, which the earlier wait of 0.4 s did not cover.

**Other options.** By reasoning. None was built.

| Option | Verdict |
| --- | --- |
| Commit after TCP has acknowledged the cursor | It proves nothing behind a proxy. |
| The worker maps the old handle to the new cursor | The reconnect may reach another worker, and no replica retains the events between the client's offset and the move. |
| One token for all handles of a response | A cursor that is presented twice could complete two different answers. |
| Acknowledge at the move, where the prefill would hide the round trip | The new exchange lacks the stream's failure history, so a request that crashes engines could reach any number of them. |
| Acknowledge in a second request beside the stream | It may reach another worker, so it would need a relay through the agent. |
| Acknowledge every answer | It would double the requests. A response of which no byte arrives therefore remains a limit. |

**Cost.** One reconnect for each moved answer with an ID, and one round trip with an upload before its marker. The metric `acknowledgments` counts them.

**Tests.** `tests/client/test_moved_answers.py`. The model has the property `known_cursor`, and two variants that violate it.
With acknowledgments, the model finds no violation in a token that survives a move, because its client never presents an old cursor. That variant now also omits the acknowledgment.

[Receipts](../../decisions/receipts.md) have since replaced this fix.
