# The independent check of slow paths, added shards and engine endings

A model that had written none of the product did this check. It listed the promises of the requirements and the documents, recorded what clients sent and
received while processes failed under load, and checked that record with checkers that import nothing from `spotmesh`.
It follows [the check of reconnects](independent-check-reconnection.md), whose harness it reuses.

No ID completed twice, apart from the stated limit of restores. No text was wrong, and no stream ended silently.
The check found five ways to lose an answer on a slow path, and one control that reached the engine.

## Method

- Each run is a service of real processes in its own network namespace. A mock model chains each token to all earlier text by a checksum.
- Clients are OpenAI's and Anthropic's SDKs on all four APIs, streaming or not: directly, through the Python and JavaScript transports, and through `spotmesh proxy`.
- Nftables drops real TCP packets for loss and for silence in one direction. A relay adds delay or limits the bandwidth, because the kernel had no `netem`.
- A throttled process runs for 20 ms of each 0.1 to 1.5 s.
- The 32-core machine was shared, at load averages of 37 to 120. Steal time was at most 0.1% where computed, and the client's event loop stalled for up to 3.1 s.

The scripts were not kept in the repository.

## Promises

| Promise | Source | Result |
| --- | --- | --- |
| One completion per key and ID | guarantees | Held in every fault run. |
| A complete answer is whole, and any other ends with an error | guarantees | Held. |
| A transport gets its answer, except in the listed cases | clients | **Broken**: paths-1 to paths-5. |
| A moved answer survives the loss of its new cursor | resume-protocol | Held on the paths below. The scripts of checks-1, checks-4 and checks-5 pass. |
| A forged, foreign, cancelled or expired cursor gets 410. An answer is retained for 75 s. | resume-protocol | Held: replayed after 65 s, and refused after 79 s. |
| Shards are added while serving, and any step can be interrupted | ledger | Held in six changes. |
| A restore completes no UUIDv7 twice, and halts the shard if evidence exists | ledger | Held in seven restores. |
| A restart needs no command, and keeps every ID | ledger | Held. With one router restarted too, UUIDv7 IDs were refused, as documented. |
| Paced frames lose no verdict | ledger | Held with 99 workers. The interval of 100 ms needs 160, and was not run. |
| A hidden abort is never a complete answer | engines | Held on a mock of vLLM, for `/v1/responses` and whole replies with calls. |
| A resume keeps `cached_tokens` and the token counts | engines | Held. The documented maximum appeared only when a fault met a request's start. |
| A response that continues as a chat is whole | engines | Held for 14 answers, and for 16 more in a run with a wrong checker. |
| Clients cannot set the engine's controls, and keys get different salts | engines | **Broken**: controls-1. The 24 listed fields and the salts held on four APIs. |
| The promises hold on the overflow endpoint, whose errors stay hidden | overflow | Held. |
| A stalled log reader stops nothing | field-2 | Held for a router, a ledger and a controller: 453 of 453 answers, and a replica was replaced. |
| Stores refuse plaintext and clients without a certificate | ledger | Held on both ports of six members. |
| The metrics token reads only metrics, and a paused router makes the status `degraded` | monitoring | Held. |
| A service upgrades from 0.3.0 under traffic | changelog | `python -m tests.upgrade` passed at 4bd34b8a and 529c51ca, with 6,065 and 6,877 IDs. That is the project's own checker. |
| Fast refusals, smooth streams, the floor, no leaked machine | guarantees | **Inconclusive** by this check's own checkers. See [the scenario](#the-scenario). |

Not checked: real engines, browsers, load balancers, client TLS, clock faults, real clouds, slot credentials, and the limit of retained memory.

## Findings

Each lost answer ended with an explicit error.

| ID | Trigger | Result | State |
| --- | --- | --- | --- |
| paths-1 | The round trip is 3 s from the start. The router completes a short answer whose exchange has timed out. | 6 of 6 got `request_completed`. At 8 s, 12 of 12 failed. | Fixed in 61d4d73f and 3b78b98f. It remains, and is documented, for a caller's own ID on a path that had been fast: 8 of 8. |
| paths-2 | The path is silent for 40 s in either direction. Replicas retained answers for 30 s. | 24 of 24 got `invalid_cursor`. | Fixed in 61d4d73f, also for 55 s. |
| paths-3 | The client leaves a slow connection on which the committed answer is in flight. The replica then dies, and the router stays up. | 3 of 12 got `request_unconfirmed` after 60 s. | Fixed in 30552aa7 for a transport's own ID without output. The rest is documented. |
| paths-4 | The round trip is 3 s, and the first router is throttled. A transport's second exchange streams, and its unseen first one takes the ID. | 2 of 12 got `request_completed` after output. | Changed in 8e616f3a. **Inconclusive**: it occurred in one run, and four more runs before the change did not show it. |
| paths-5 | The round trip is 8 s from the start, and one of two routers dies. | 12 of 12 got a retryable connection error after 6 s, before any output. | Fixed in 05e8f161. |
| controls-1 | `chat_template` is inside `chat_template_kwargs`. | It reached the engine on four APIs. By SGLang's source, it replaces the template there. | Fixed in 22081ceb. All four get 400. |

## Random faults

Three routers, three ledgers and two controllers get overlapping kills, pauses, throttling and partitions. A relay cuts connections, and every completed ID is sent again.
"Used up" counts IDs that got 409 although no client had a complete response.

| Faults on | Commit | Faults | Attempts | IDs | Used up |
| --- | --- | --- | --- | --- | --- |
| All roles | 4bd34b8a | 30 | 1,555 | 594 | 0 |
| Routers, replicas, ledgers | d723a17f | 33 | 2,639 | 999 | 1 |
| The same | 7caf073d | 34 | 2,546 | 973 | 3 |
| Ledgers, stores, 99 workers | 529c51ca | 17 | 1,487 | 574 | 0 |
| Overflow | 529c51ca | 28 | 1,316 | 515 | 0 |
| All roles | 651b7e6b | 29 | 1,560 | 606 | 0 |

For each of the four IDs, a router and replicas were killed within 2.5 s of the answer's end. That fits the documented loss after a commit. The cause is inferred from those times.

## Paths

Each path has 12 requests. The paths are: clean; round trips of 1, 3 and 8 s; 400 bytes/s; 10% and 15% loss; and 5 to 55 s of silence. Some are bad from the first byte.
Paths were added between runs. From the row marked *, transports set the ID themselves on paths that are bad from the start.

| Fault | Commit | Requests | Lost | Cause |
| --- | --- | --- | --- | --- |
| None | 4bd34b8a | 168 | 56 | Invalid: the client stalled for 2.5 s, so paths degraded before the first byte. |
| Half of the replicas | 4bd34b8a | 168 | 46 | Invalid for the same reason. |
| None | 4bd34b8a | 180 | 42 | paths-1, paths-2 |
| A router and half of the replicas | 4bd34b8a | 180 | 12 | paths-5 |
| Half of the replicas | 61d4d73f | 180 | 9 | paths-1, with callers' IDs |
| A router pauses | 61d4d73f | 180 | 6 | The same |
| None * | 61d4d73f | 204 | 0 | |
| Replicas, after short answers end | d5b2b017 | 60 | 3 | paths-3 |
| None, with callers' IDs | d723a17f | 204 | 8 | The remainder of paths-1 |
| A router is throttled | d723a17f | 204 | 2 | paths-4 |
| Three timed pauses, to reproduce paths-4 | 529c51ca | 120 | 0 | |
| A router and half of the replicas | 7caf073d | 204 | 12 | paths-5 |
| Replicas, after short answers end, with the transports' IDs | 7caf073d | 60 | 0 | |
| A router is throttled | 7caf073d | 204 | 0 | |
| None | ec158581 | 204 | 0 | |
| A router is throttled | ec158581 | 204 | 0 | |
| A router and half of the replicas | 651b7e6b | 204 | 16 | paths-5. Four more on the other path of 8 s had the same errors, presumably from a proxy that started late. |
| The same | c24353d7 | 204 | 0 | |

## Added shards

Each run goes from 1 to 2 to 4 shards at 20 requests/s, half of them replays. Each step has kills, pauses or partitions of servers, stores and routers.
In the last two runs, the command is killed during the copy and again at the seal, together with the new shards' servers. Every change finished.

| Store | Commit | Faults | Attempts | IDs | Second completions | Used up |
| --- | --- | --- | --- | --- | --- | --- |
| etcd | 4bd34b8a | 18 | 4,522 | 1,194 | 0 | 0 |
| etcd | 61d4d73f | 31 | 5,880 | 1,471 | 0 | 0 |
| SQLite | 529c51ca | 23 | 5,549 | 1,390 | 0 | 1, of a client without a transport |

## Restores

The control store and the ledger's store are restored in place. A *stale* process is paused from before the backup until after the restore. No UUIDv7 completed twice.

| Store | Survivors | The shard | Other IDs that completed again |
| --- | --- | --- | --- |
| etcd | A stale router | Refused earlier UUIDv7 IDs | 49, the stated limit |
| etcd | A stale router and the stale active server | The same | 41, the stated limit |
| etcd | A stale router, and current agents | Halted | 0 |
| SQLite | A stale router | Halted | 0 |
| etcd, a parent to before its seal | None | Halted | 0 |
| etcd, a child to the middle of its import | None | Refused earlier UUIDv7 IDs | 41, the stated limit |
| etcd, both | None | The same | 76, the stated limit |

In the last two rows, 4% to 18% of each round's replays got 429, and so proved nothing.

## Engines

Five mocks of vLLM report token IDs, and `cached_tokens` only at an answer's end. Each run has 15 requests/s for 50 s, and about 47 aborts or kills.

| The mock | Commit | Requests | Result |
| --- | --- | --- | --- |
| Plain | 4bd34b8a | 749 | 123 answers moved, and all were right. 16 whole replies got `engine_failed` after a second attempt, which fits known-3. |
| Strips a leading newline | 4bd34b8a | | Invalid: the client did not expect a broken connection after an error event. |
| The same | 61d4d73f | 751 | **The checker failed** 13 answers. See below. |
| The same | 61d4d73f | 803 | All complete answers were right. 11 ended with an error. |
| No token IDs, and development endpoints | 61d4d73f | 726 | None was wrong. Responses and whole calls mostly got errors, as documented. |
| Plain | ec158581 | 756 | All complete answers were right. |

If the mock strips an answer's first newline, the client never has it. A continuation then follows the client's text, and the checksum model writes other words.
All 13 were such answers, and the documents allow that. The checker now accepts exactly those continuations, and only for such answers. Nobody else has reviewed that change.

## The scenario

`spotmesh run examples/short/stream-faults.yaml --store etcd` ran once, at 1fd8f6a5, on six reserved cores with 1.1% steal time.
It was valid, and held all seven promises by spotmesh's own checker. Of 2,817 requests, 180 were late, refused or interrupted, all near faults.
It ends too early to show that records settle within 60 s.

## The second pass

A model that had written none of the product repeated the check after the health model, `spotmesh apply`, usage records, the admission rewrite and the last protocol changes.
All 29 runs are listed. They ran at fbc4be74, or, where marked †, at 3c258f41, which has the same product code.
Load averages reached 101, steal time was 0.2% to 11.3%, and the client's event loop stalled for up to 3.4 s.

No text was wrong, and no stream ended silently. No ID completed twice, apart from the stated limit of restores. Eleven answers were lost, each with an error, and each of a documented kind.

Not checked in this pass: SIGHUP, the engine endings, the cursor checks, stalled logs, store TLS, pacing with 99 workers, and partitions of controllers.

### The upgrade

`python -m tests.upgrade` from 0.3.0 passed, with 7,204 IDs. Two attempts got `ledger_unavailable`. That is the project's own checker.

### Random faults and added shards, with new seeds

| Faults on | Seed | Faults | Attempts | IDs | Used up |
| --- | --- | --- | --- | --- | --- |
| Routers, replicas, ledgers | 122 | 40 | 2,357 | 904 | 0 |
| The same † | 222 | 25 | 2,320 | 914 | 0 |
| All roles | 121 | 31 | 1,503 | 584 | 1 |
| The same † | 221 | 28 | 1,606 | 617 | 0 |
| Overflow | 124 | 28 | 1,585 | 524 | 1 |
| Routers and ledgers, 24 workers † | 123 | 17 | 1,887 | 727 | 0 |
| 1 to 4 shards, etcd | 102 | 23 | 5,489 | 1,397 | 0 |
| 1 to 4 shards, SQLite | 103 | 20 | 5,892 | 1,505 | 0 |

Both used-up IDs were the callers' own. For one, the router and replicas were killed at the answer's end. For the other, the client was behind the cutting relay,
and the overflow agent was killed 0.3 s after the end. Both fit the documented loss after a commit. The cause is inferred from times and logs.

With seed 221, two transports' streams ended with `request_in_progress` after output, while a second client was sending the same ID. A retry completed each once.

### Paths and restores

These scripts have fixed schedules.

| Run | Result |
| --- | --- |
| Paths: no fault; a router and replicas; replicas; a paused router; a throttled router | 0 of 204 lost in each of the five |
| Paths: replicas, after short answers end, with the transports' IDs | 0 of 60 lost |
| Paths: callers' IDs | **8 of 48 lost**, the documented remainder of paths-1 |
| Restore of etcd: a stale router; the same with current agents. Restore of SQLite: a stale router | Halted in all three |
| Restore of etcd: a stale router and the stale active server | Refused earlier UUIDv7 IDs. 57 other IDs completed again, the stated limit. |
| Restart of etcd | No second completion |
| Restore of a parent shard | Halted |
| Restore of a child shard; of both | Refused earlier UUIDv7 IDs. 38 and 78 other IDs completed again, the stated limit. No replay got 429 this time. |

### No leaked or duplicated machine

Three controllers on etcd keep six replicas in three regions, under traffic. Five reclaims each take 60% of a region, one without notice.
A quarter of launch replies are lost, and listings are 3 s old. The leader is killed or paused for 3 to 15 s after each reclaim, at the first launch if one comes within 5 s.
One region is cordoned and removed. When `apply` writes to the store, the leader is stopped, and then its successor.

The check reads the markets' audit logs, and samples the slot records four times a second through spotmesh's store client.
"Unnamed" is the longest time for which no sample had a record with a running machine's ID. It includes gaps between samples.

| Run | Seed | Controller faults | Launches | Lost replies | Unnamed | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Kills | 201 | 7 | 19 | 4 | 7.4 s | Held |
| Pauses | 202 | 7 | 29 | 10 | 4.3 s | Held |
| Both, with `apply` repeated from just after a launch in the region | 203 | 6 | 21 | 6 | 3.5 s | Held, but **the script failed**. See below. |
| The same, repeated for longer | 203 | 8 | 28 | 8 | 4.6 s | Held |
| All controllers stopped for 70 s, just after a launch, with no removal | 204 | 3 | 13 | 5 | 1.4 s | Held. The new machine ended itself after 46 s. |

No slot was launched twice. In every run, the records equalled the running machines 60 s after the last fault.
`apply` never removed the region while it had a machine. In the first two runs, the reclaim had emptied the region by the time of the cordon.

The third run's script required `apply` to succeed by 120 s. The region's machines served until their successors were ready, and the last ended at 169 s, so every refusal was right.
The script's limit had no basis in the documents. With a limit of 220 s, `apply` succeeded about 1 s after the last machine ended at 155 s. Nobody else has reviewed that change.

With all controllers stopped, all six replicas were reclaimed. Clients got `503 no_replicas` for about 42 s.

With seed 202, one of 420 IDs was used up. It was the caller's own, the client was behind the cutting relay, and a replica in the answer's region
was reclaimed without notice 0.2 s after the answer's end. That also fits the documented loss after a commit.

### Usage records

Ten runs wrote usage records: the five above, and the random-fault runs except seed 122. The check selects one record per `id` by the documented rule.

- Each of the 5,309 complete answers had a `completed` record with the client's token counts and the right key. No ID was billed twice.
- `spotmesh usage` gave the same totals of completed requests as the check's own sum.
- The totals equalled the clients' in seven runs. Each of the other three had one more `completed` record: the used-up ID.
  So **an answer that is lost after its commit can be billed as completed**, as the documents allow.
- The token counts of unfinished answers were not checked.
