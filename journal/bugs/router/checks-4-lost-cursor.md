# A client that missed the cursor of a move loses its answer (open)

**Found.** An independent model tester silenced a transport's connection and killed the replica. 5 of 5 moved answers got `409 request_completed`, and 1 of 1,274 IDs in a mixed run.

**Cause.** A move gives the answer a new handle, and so a new commit token. The router commits that token without knowing whether the client has the new cursor.
The old cursor leads only to a continuation, which the ledger refuses.
The tester's answers ended within the silence timeout. By reasoning, longer ones are affected too while the router does not notice that the client has left: its answer is ahead of the continuation.

**Options.** By reasoning. None was built.

| Option | Verdict |
| --- | --- |
| Commit after TCP has acknowledged the cursor | It proves nothing behind a proxy. |
| The worker maps the old handle to the new cursor | The reconnect may reach another worker, and no replica retains the events between the client's offset and the move. |
| One token for all handles of a response | A cursor that is presented twice could complete two different answers. |
| After a move, end the exchange before the commit, so that the reconnect acknowledges the cursor | The likely fix. It costs each moved stream one reconnect. It needs a new ending in the protocol, or transports would avoid a healthy router, and a new run of the reconnect model. |

**Test.** `test_client_that_missed_the_cursor_of_a_move_still_gets_its_answer` is an expected failure.
