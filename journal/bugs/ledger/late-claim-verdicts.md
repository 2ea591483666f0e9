# A late claim verdict ended a stream that nothing else completed

**Found.** [A full-scale run](../routing/full-scale-run-3.md#errors) had 5 streams that began and ended with an error event, while the ledger stalled. [The loss of a region](../../measurements/region-loss.md#with-receipts-and-forwarded-claims) had 3.

## Two different cases

The checker counts a failed stream as `duplicate_completed` if an attempt that was sent before the failure completed its ID. Otherwise it counts it as `error_event`.

- The 3 were duplicates whose originals completed, so no answer was lost. Only one had a late verdict. The other two arrived while the original held no claim.
- The 5 had an error event, and routers logged no error but the 409 codes. If they were counted as `error_event`, no concurrent attempt completed them. Their records were not kept, so the cause below is reproduced in tests, but not traced in that run.

## Cause

Output waits 0.4 s for the claim's verdict, and then begins without it. A later `IN_PROGRESS` ended the stream with an error event. But that verdict does not show that another attempt will complete:

- The holder's client may hang up afterwards, or may have done so already. Its release waits in the same stalled ledger.
- The holder's router may be dead. Its claims last for 2 s, and the client's retry arrives sooner.
- During a change of server, each of two servers can grant one attempt and refuse the other. A worker acts on the first verdict that it gets, so both can be refused. This case is from reading the code.

## Fix

`IN_PROGRESS` no longer ends a stream whose response has begun. It continues without the claim, and the first commit wins. So a begun stream loses its ID only to an attempt that was committed.
Nothing was added to the first token's path. A request without output still gets its 409, which clients retry.

The price is that the losing stream is generated to its end. It also holds no claim, so a third attempt may start beside it.

`tests/router/dispatch/test_late_claims.py` runs real routers through all nine pairs of late verdicts, for plain clients and transports. Before the fix, 12 of its 20 cases failed.

## What cannot be fixed

Once two streams of one ID have output, promise 1 requires that one ends with an error. So the only remedy is that the second never begins.
Take two routers that each get the request while no message from the ledger or from each other arrives. Neither can tell this run from one without a duplicate, in which it must send its first token in time. So both begin.
Waiting for the verdict would prevent it, and would turn each stall of the ledger into late first tokens for every request with an ID: 25,000 a second, to protect the 0.2% that have a duplicate.

The gap can only be narrowed. [Leaving a slow writer](saturated-writer.md#handover) shortens the stalls. A change of writer opens a short gap of its own, until every worker has repeated its claims.

Both attempts can still fail, each with an explicit error, if the ledger is down for longer than a commit's 8 s, or if a plain client's router dies between the commit and the marker.

## Duplicates that began without a ledger fault

`agents.yaml` at a tenth of its scale, before the fix, sent 5,653 duplicates. Six of them began and ended with an error event. Each one's original completed. The causes are inferred from the clients' times.

| Count | Cause | Remedy, not built |
| --- | --- | --- |
| 3 | The duplicate's router had 30% of its CPU time. The 0.4 s passed before it had read the verdict. | Count the wait in ticks. That delays every first token at such a router. |
| 2 | The original was a slow reader. Its receipt lay unread for longer than the 2 s that its claim lasts. | A longer claim. Each second adds 25,000 claims to a full shard, and delays the retry of a client that lost its receipt. |
| 1 | The duplicate came 0.2 s before the original's end. The ledger withholds that verdict until the commit is confirmed. | Answer `IN_PROGRESS` at once. A retry would then need a second request to learn that the ID is completed. |

The fix does not remove these. In the first case, the duplicate now fails at its commit instead of after one token.

## A stalled worker now reads a waiting verdict first

The last 20 ms of the wait have their own timer, which starts when the first one fires, or when a late first token is read. So the worker polls its sockets at least once more before a duplicate begins.
A worker that is on time waits no longer than before. A first token that arrives after 0.4 s, while its claim has no verdict, is 20 ms later.
`test_duplicate_gets_its_status_if_the_verdict_is_unread_at_the_timeout` failed before. How many of the first row's duplicates this prevents was not measured. The other two remedies are still not built.
