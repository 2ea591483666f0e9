# A congested path to the clients lost answers

**Found.** In a full-scale run, the test network delayed clients' packets by seconds. Of 14 million requests, 499,000 reconnected without a fault, 1,835 transports gave up,
and 3,589 chains failed although routers and replicas ran. The run was invalid, and preceded [acknowledgments](checks-4-lost-cursor.md). The causes are inferred from its logs and the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `invalid_cursor`, 13,854 log lines | A reconnect that the client had already abandoned used the cursor's one continuation. | [A repeated continuation](cursor-replay.md) goes through admission. |
| The same, after a long delay | A replica forgot a lost answer after 30 s, and a finished one that no router had received. | Both can be continued for 120 s. |
| The transport gave up | 15 s hold only three doubling timeouts. | The default is 60 s. |
| `request_completed` after the whole text | The next router took a slow replica for lost, and continued. The first router had not seen the client leave, and committed. | See below. |

**The claim fences a continuation.** A router holds an ID's claim for as long as it may commit. So a continuation whose replica has not replied now withholds its cursor and its output
until it has the claim. After 2.5 s it replies with a retryable 409, and the client keeps its old cursor. A vanished router loses its claims after 2 s, which about equals the silence timeout
plus the first token's time.

**Cost.** If a client's connection fails silently, its replica dies, and its router runs on, the client waits until that router has finished the moved answer.

**Not built.** Keeping the old connection open during a reconnect: see [slow routers](../../decisions/slow-routers-and-transports.md).

**Tests.** `test_continuation_does_not_replace_an_answer_that_its_router_may_commit`, and two in `tests/agent/streams/test_retention.py`.

## Slow paths without a fault

An independent model tester then delayed and silenced clients' connections in a relay, which acknowledges TCP data itself.

| ID | Trigger | Fix |
| --- | --- | --- |
| paths-1 | At a round trip of 3 s, the first exchange timed out, and its router committed a short answer. The second got `request_completed`. | A transport that created the ID replaces it. With the caller's ID, it asks for an acknowledgment unless its last response began in time. |
| paths-1 | At 8 s, the call ended after one round of routers, with a last timeout of 7 s. | A call goes on until it has used the longest timeout, 14 s. |
| paths-2 | After 40 s of silence, the committed answer had expired. | Answers are retained for 75 s instead of 30. Drains still wait 30 s. |
| paths-3 | The client left a slow connection that carried the committed answer, and the replica died before the reconnect. | A transport that created the ID, and has passed on no output, starts again with a new one. Otherwise this is the known double loss. |
| paths-4 | Seen once: a throttled router committed an exchange that had timed out, while the next one was streaming. The order is inferred. | A transport that created the ID replaces it after each timeout without a cursor, and marks the request as a retry. |
| paths-5 | At a round trip of 8 s, a dead router's refused connection ended the call before the live one got its longest timeout. | Each longer timeout gets a whole round of routers. |

My first restart also reset the timeouts, so on a slow path each new ID was lost in turn, without an end. The tester's script found that minutes after it had landed.

The longer retention takes 2.5 times the memory, by calculation 54 to 189 MB at 12,000 tokens/s. The cap of 256 MiB is unchanged.

A caller's ID can still be used up by the requests that are open when a fast path turns slow. An acknowledgment of every answer shorter than the timeout would add a request for each of them, on healthy paths too.
Delaying their commits would delay every short answer to 2 s. Neither was built then.

[Receipts](../../decisions/receipts.md) have since replaced the acknowledgments and the claim's fence, and removed these remainders.
