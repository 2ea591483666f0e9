# The independent check of receipts, the playout and key limits

A model tester that had written none of the product did this check. It recorded what clients sent and received while real processes failed under load,
and checked that record with checkers that import nothing from `spotmesh`. It reuses the harness of [the check of slow paths](independent-check-slow-paths.md).

No text was wrong, and no stream ended silently. **A raw client made one ID complete twice**, with a cursor that is valid for any ID. With a ledger of 0.3.0, receipts lost answers.

## Promises

| Source | Promise | Check |
| --- | --- | --- |
| Guarantee 1 | One complete response per key and ID, with the whole answer. Any other ends with an error. | All runs |
| Resume protocol | A receipt completes at any router, without the replica, and only with its key, ID and path. | Receipt races, binding |
| Clients | A transport neither loses an answer nor uses up the caller's ID, apart from three listed cases. | Mixed faults, slow paths |
| API | An answer continues on another replica, with tools, reasoning and stop strings. | Playout |
| Residency | A limited key's prompts reach no engine or endpoint elsewhere. | Key limits |
| Rate limits | A limit holds over all routers, and never ends a reconnect. | Key limits |
| Usage | Each complete response has one billed record, with its `usage`. | Mixed faults, playout, key limits, controllers |
| Engines | No control reaches the engine. A hung answer moves. `count_tokens` ignores an ID. | Fields |
| Guarantee 4 | No machine lacks a record for 60 s, and no slot is launched twice. | Controllers |
| Operations | SIGHUP reloads certificates, and ends no process or stream. | Fields |
| Guarantees 2 and 3 | Fast refusals, smooth streams and the floor | Only `Retry-After` was checked independently. |

## Method

- Each run has its own network namespace. Stores are etcd, except with 0.3.0 and in the two smallest scripts. Faults are kills, pauses, SIGTERM, throttling and dropped packets.
- Receipt races on etcd and the field checks had TLS on all links. Playout, controllers and the second run of mixed faults had it on internal links. The other runs had it only for etcd.
- A mock engine samples each token, and chains it to all earlier text by a checksum. The checker caught a dropped, a repeated and a swapped token, a truncation and a second completion that were edited into a record.
- **Receipt races:** a raw client collects receipts of up to three different answers for one ID. It presents them at once at random routers, as `commit` and `commit.retry`, and often disconnects after 4 to 60 ms.
  A plain duplicate competes. After the faults it presents every receipt again. One answer at most may get a marker, and that answer must get it again.
- The other load comes from OpenAI's and Anthropic's SDKs: plain, with both transports, through the proxy, and through a relay that cuts responses.

## The first pass, at 4444e10c

| Run | Size | Result |
| --- | --- | --- |
| Receipt races, three runs | 1,819 IDs, 13,680 presentations, 50 faults. A standby was seen forwarding in the third. | Passed |
| The same, while a shard is added | 565 IDs, 4,212 presentations, 17 faults | Passed |
| The same, beside a router of 0.3.0 | 365 IDs, 2,983 presentations, 7 faults | Passed |
| The same, with two ledger servers of 0.3.0 too | 396 IDs, 2,622 presentations, 12 faults | No second completion. Finding 2. |
| Binding | 64 invalid receipts, and 8 valid ones after all replicas, the ledger and their router were killed | All 64 got 410, and all 8 completed. |
| One cursor under two IDs | 10 attempts, and then 9 with controls | Finding 1 |
| Mixed faults, two runs | 966 IDs, 51 faults | Every ID completed once. |
| Slow paths, and replicas killed after the short answers | 60 callers' IDs | All completed. |
| Playout | 684 streams, 12 notices, 11 faults, 79 hang-ups. 58 records had a resume, and 228 a reconnect. | No wrong text. No transport lost an answer. |
| Key limits | 1,315 requests, overflow, and the loss of each geography's replicas | No prompt of a limited key left its geography. The key with a rate limit stayed 8 requests below it. |
| Fields | 125 bodies with controls, 10 malformed counts, 4 hangs | No control reached the engine, no status was 500 or above, and each hung answer completed within 4.2 s. |
| SIGHUP | 14 processes, 21 signals each, 206 streams | All completed. Finding 3. |
| Controllers, two runs | 40 launches, 8 lost replies, 10 pauses and partitions, once of all controllers for 50 s | No slot twice. No machine was seen without a record for over 0.6 s. |

## Findings

1. **A completed ID got a second marker, with another answer.** A client gets a cursor with `.replaceable`, and reconnects under ID X while the ledger's store stalls for 0.4 s.
   It then presents the same cursor at the same worker under Y, which is already complete. Y got the marker in 3 of 3 attempts, and in 0 of 3 without the reconnect under X.
   By the source, the final token depends only on the answer's handle, and a worker matches verdicts by token. So X's grant reaches Y's attempt. The shipped transports send only new IDs with `.replaceable`.
2. **With a ledger server of 0.3.0 as the writer, `commit.retry` gets 409 once a tentative token is committed.** 216 granted receipts were refused later, and 6 IDs had no answer at all.
   The upgrade order avoids this, but the clients' guide named only routers.
3. **A worker that restarts reads the certificate's files again.** After a SIGHUP with an invalid key file, running workers keep the earlier certificate. Their replacements fail to start, so the router refuses connections.

Two observations break no promise. A worker that had been paused for 6 s refused 21 requests with `no_replicas`, 19 of them within a second around its resumption.
Three answers were billed as completed whose clients hung up at about their end, which the usage guide describes.

## The second pass, at 7ee46be7

It had new seeds. The first three runs were at 2fe8497a, which has the same product code, and began with about 40% steal time.

| Run | Size | Result |
| --- | --- | --- |
| Receipt races, with a forwarding standby | 585 IDs, 4,755 presentations, 20 faults | Passed |
| Mixed faults | 567 IDs, 21 faults | Passed |
| Playout | 702 streams, 13 notices, 12 faults | Passed |
| Receipt races while a shard is added, and beside a router of 0.3.0 | 519 and 326 IDs | Passed |
| Key limits | 1,274 requests | Passed |
| Controllers | 28 launches, 7 faults, one of them a kill | Passed |
| Slow paths, fields, SIGHUP and binding | As before | Passed |
| One cursor under two IDs | As before | **Finding 1 is still open.** |
| `stream-faults.yaml --store etcd`, by the product's checker | 2,817 requests, 0.3% steal time | Valid, and every promise held. |
| `python -m tests.upgrade` from 0.3.0, repeated on a quiet machine | | Passed, with 6,263 IDs |

Canary rollouts arrived afterwards, in 4af8efbc, and were not checked. These runs were repeated there, and passed: the playout, key limits, receipt races.

## Failed runs

- The first run of key limits did not start, because the tester's configuration lacked `round_trip_ms`.
- `stream-faults.yaml --store etcd` at ffa37806 was **invalid**: steal time was 36%, and a generator stalled for 14.8 s. It reported `fast_refusal` and `smooth_streams` as violated, and the other six as held. It shows nothing about timing.
- `python -m tests.upgrade` from 0.3.0 at ffa37806 **failed**. 1,298 attempts were refused with 429, and 39 of 6,934 IDs never completed. None completed twice.
  The UUIDv7 IDs among them date from 23 s of the last step. Steal time was about 40%, and the tester was starting three more services on the same cores. That is the likely cause, but it was not shown.

## Not checked

Real engines and their tokenizers, limits in tokens per minute, restores, clock faults, load balancers, browsers, ends too large for a receipt, and replicas of 0.3.0 outside the upgrade test.
That links held tokens follows from their number of streams, and was not observed.

## Afterwards

Finding 1 [is fixed](../bugs/router/token-shared-between-ids.md). The guides now state findings 2 and 3. A worker that restarts while its TLS files are invalid still cannot start.

## The third pass, at 251bec14

It followed the fix of finding 1, the change to the etcd client's calls and the ledger's appends, and canary rollouts. It had new seeds and 4% steal time. Each run was made once.
**No text was wrong, no ID completed twice, and no transport lost an answer.** The review found finding 4.

| Run | Size | Result |
| --- | --- | --- |
| Receipt races, with a forwarding standby | 589 IDs, 4,180 presentations, 21 faults | Passed |
| The same, while a shard is added | 394 IDs, 2,987 presentations, 13 faults | Passed |
| Mixed faults | 566 IDs, 22 faults | 565 completed once. A plain client got four connection errors and no output for the other, when its router was killed. |
| Playout | 662 streams, 12 notices, 15 faults | Passed. One answer was billed whose client hung up at its end. |
| Controllers | 479 IDs, 20 launches, 7 faults | Passed. One machine had no record for 14.6 s, of the permitted 60. Its launch arrived 0.5 s after a change of leader. |
| Binding | 64 invalid receipts, 8 valid ones | All 64 got 410, and all 8 completed. |
| One cursor under two IDs | 9 attempts, 3 of them with the stalled store | The completed ID got no marker. **Finding 1 is fixed.** |

The last script still reaches the race. At the fix's parent, 83027926, the completed ID got the marker in 3 of 3 attempts with the stalled store.
In a copy of 251bec14 that logged verdicts, the first ID's grant arrived while the completed ID's commit was open, in 3 of 3. The tokens differed, and that commit got `COMPLETED`. A later reconnect under the first ID completed, in 9 of 9.

**Finding 4: two open commits at one worker can still share a token, by chance.** A final token derives from 40 bits, and a worker matches verdicts by token across all IDs. So each pair of open final commits collides with probability 1e-12.
A client cannot cause it, because the handle is encrypted. It is older than the fix, and no run showed it.
A colliding pair from a birthday search was committed through a real ledger client and server. The completed ID got the new ID's grant, and the new ID got neither a verdict nor a timeout within 10 s.
So one stream would stall, and another would complete without its own record. An estimate is once a month at 25,000 IDs/s, if every commit is final and each worker has 16 open.

The review of the etcd client and the appends found no way to a second completion or a lost commit. An abandoned transaction still has an unknown outcome, and the client does not repeat it.

**Not checked in this pass:** a canary rollout in progress, a saturated ledger server, key limits, fields, slow paths, processes of 0.3.0, timing, and everything under [Not checked](#not-checked).

Finding 4 [was fixed afterwards](../bugs/router/token-shared-between-ids.md).
