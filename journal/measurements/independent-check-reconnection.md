# The independent check of reconnects, confirmations and isolation

A model that had written none of the product did this check. It listed the promises of the requirements and the documents, recorded what clients sent and
received while processes failed under load, and checked that record with a checker that imports nothing from `spotmesh`.
[The earlier check](independent-check.md) covers 0.3.0.

In 11 fault runs with 30,636 attempts on 11,140 IDs, no ID completed twice, no text was wrong, and no stream ended silently.
One answer was a token short, which the mock caused. The check found five ways to lose an answer: three are fixed, and two are open.

## Method

- Each run is a service of real processes in its own network namespace: 3 routers, 3 ledgers, 2 controllers, 5 replicas, and two etcd stores with TLS.
  Overflow runs have SQLite, 2 small replicas and 2 overflow agents.
- A mock model puts a random character and a checksum of all earlier text into each token. So a lost, repeated or spliced token breaks the chain.
  From run 6 on, some tokens have multi-byte characters, quotes and backslashes.
- Clients are OpenAI's and Anthropic's SDKs on all four APIs, 70% streaming, at 6 to 10 IDs/s. A quarter of the IDs come from two clients at once.
  They connect directly, through the Python transport, through `spotmesh proxy`, and from run 4 on through the JavaScript transport.
- A relay in front of the JavaScript clients and of half of the Python transports cuts 30% of the markers and 1% of other reads. A quarter of those cuts are silent.
- Faults come at random and overlap: kills, pauses and SIGTERM of each role, a router together with replicas, a router as it sends a marker, and partitions by nftables.
- Afterwards, every completed ID is sent again.
- The 32-core machine was shared, at load averages of 10 to 189. Steal time was 0 to 3.5% in runs 1 to 9, and the client's event loop stalled for up to 2.2 s.

The scripts were not kept in the repository.

## Promises

| Promise | Source | Result |
| --- | --- | --- |
| One completion per key and ID, also with duplicates and across chains | guarantees, resume-protocol | Held in every fault run, and in 30 races of a reconnect against a new chain. |
| A complete answer is whole. Any other ends with an error, and without a finish reason or tool call. | guarantees, api | Held. Run 4 had one short answer, which the mock caused. |
| `id`, `created` and `model` stay the same | engines | Held on chats and completions, and the ID on `/v1/responses`. |
| A resume keeps the usage. A client's own text counts as prompt. | engines, clients | Held for the totals. The split changes after a continuation from the client's text, as documented. |
| A transport gets its answer, except in the listed cases | clients | **Broken**: checks-1, checks-4, checks-5. |
| A transport outlasts the restart of its only router, also with the ledger and the controller | clients | Held: 64 of 64, with the synchronous transport. |
| A forged, foreign, cancelled or expired cursor gets 410 and no output | resume-protocol | Held in 26 of 26 cases, one with a router's clock an hour ahead. |
| `request_completed` is not sent for a marker that the router withheld | ledger | Held for clients without a transport: none of their IDs was used up. |
| A standby forwards commits | ledger | Seen in runs 4, 9 and 10, with no second completion. |
| A restore completes no UUIDv7 twice, and halts the shard if evidence exists | ledger, guarantees | Held in five restores. |
| A reboot needs no command, and keeps every ID | ledger | Held. UUIDv7 IDs were refused until 73 s after the start (checks-3). |
| The promises hold on the overflow endpoint, and its errors stay hidden | overflow | Held. |
| A replica continues an answer that the endpoint cuts | overflow | **Broken**: checks-2. |
| Refusals have `Retry-After` | api | Held. |
| No slot is launched twice, no machine is untracked, and `max_replicas` holds | guarantees | Held in two runs with machine types. |
| The floor holds, or the status is `degraded` | guarantees | No sample was `healthy` with too few running machines or regions. Readiness was not measured independently. |
| No status is `healthy` while a router is unaccounted for | operations | `/status` and the command were `degraded` from 6.7 s after a router's pause. The command was at 3.9 s, `/status` not yet. |
| Keys do not share a prompt cache | engines | Held on llama.cpp: 111 cached tokens for the owner, none for three other keys. On the mock, salts differ by key on all four APIs. |
| Clients cannot set the engine's controls | engines | Held for 24 fields on four APIs. |
| `/v1/messages` resumes on a real engine | engines | Held on llama.cpp: the uncut text after a router's kill, and after a kill of router and replica. One answer each. |
| The metrics token authorizes only `GET /metrics` | monitoring | Held on a router, a controller and a ledger. |
| A replica proves its slot | providers | An agent with no credential, or another slot's, changed nothing. With the right one, the controller acted on its report. |
| Refusals within 200 ms, gaps under 250 ms, `degraded` within 5 s, the floor's recovery time, reconnect delays | guarantees, clients | **Inconclusive** on this machine. |

Not checked: vLLM and SGLang, browsers, load balancers, client TLS, refusal of plaintext by the stores, mixed releases, clock faults of the ledger,
real clouds, reservations, cached tokens after a resume, a stalled log reader, and the limit of retained memory.

## Finds

Each lost answer ended with an explicit error.

| ID | Trigger | Result | State |
| --- | --- | --- | --- |
| checks-1 | A connection to a healthy router breaks, and the next router cannot reach the replica. | The transport never returned to the first router: 10 of 30 answers were lost, and 7 more generated again. | Fixed in 70ae8d44. 30 of 30 since. |
| checks-2 | The overflow endpoint dies during a stream of `/v1/responses`. | 3 of 3 were lost, while 9 of 9 on other APIs continued. | Fixed in d41a9ab9. 12 of 12 since. |
| checks-3 | A current UUIDv7 arrives within about 60 s of a reboot. | `request_id_expired`, for which the API page gave only other causes. | Documented in d41a9ab9. |
| checks-4 | A connection falls silent, and the answer moves and ends before the client's timeout. The new cursor is lost. | 5 of 10 got `request_completed`; none without the move. | [Fixed later](../bugs/router/checks-4-lost-cursor.md). 10 of 10 since. |
| checks-5 | A connection breaks at the marker while one of two replicas pauses for 2.5 s. | 5 of 10 got `request_completed`. | Fixed in 095729f9. 10 of 10 since. |
| checks-6 | A router is cut off from some replicas, and the only engine that it tries has just died. | Two transports got the final `replica_failed`, and did not try another router. | Seen in run 7. [Reproduced and fixed later](../bugs/router/checks-6-local-failure.md). |

## Fault runs

"Used up" counts IDs that got 409 although no client had a complete response. "Lost" counts a transport's streams that failed after output,
unless a duplicate had won. The two overlap. The causes are inferred from the routers' logs and the times of the faults.

| Run | Faults on | Commit | Faults | Attempts | IDs | Used up | Lost | Remarks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | All roles | dbaad464 | 8 | 2,247 | 855 | 0 | 0 | The client misread error codes, and kills at a marker could hit another router. |
| 2 | All roles | dbaad464 | 32 | 2,917 | 1,120 | 9 | 9 | 6 IDs by checks-1, and 3 by documented cases. Partitions in runs 1 and 2 cut only some connections. |
| 3 | Overflow | dbaad464 | 26 | 2,709 | 801 | 0 | 13 | Invalid for lost streams: the mock failed the parser probes. |
| 4 | Ledgers | dbaad464 | 23 | 3,092 | 1,202 | 0 | 0 | **Failed**: one answer had 99 of 100 tokens. See below. |
| 5 | Overflow | dbaad464 | 31 | 2,183 | 753 | 0 | 11 | 10 by checks-2. One because the mock's tool arguments were not JSON. |
| 6 | All roles | 711e5629 | 40 | 3,348 | 1,274 | 1 | 2 | The ID by checks-4, and both streams by the mock's arguments, which were then corrected. |
| 7 | Replicas, routers | 711e5629 | 36 | 3,595 | 1,367 | 2 | 3 | checks-5, checks-6, and a replica killed after the commit. |
| 8 | Overflow | 5cf869e4 | 31 | 2,350 | 682 | 0 | 0 | Run 5's settings, after the fix. |
| 9 | Ledgers | 5cf869e4 | 32 | 3,059 | 1,227 | 0 | 0 | Run 4's settings, with the corrected mock. |
| 10 | All roles | 7b10fda1 | 39 | 3,167 | 1,237 | 2 | 4 | After the last fixes. Both IDs had their replica killed after the commit, and their router or connection failed too. |
| 11 | Overflow | 7b10fda1 | 29 | 1,969 | 622 | 2 | 2 | One such ID, and one that fits checks-4. |

In run 4, the mock counted the words of all turns joined without a separator. The agent's one-token baseline therefore counted as no token, and a continued
`/v1/responses` answer was one token short. A replica's kill gave 5 short answers of 8 with that mock, and none once it counted each turn.

`spotmesh run examples/short/stream-faults.yaml --store etcd` at 5cf869e4 was valid, and held all seven promises by spotmesh's own checker.
It ends too early to show that records settle within 60 s.

## Restores

Each run has 20 IDs/s, a backup under load, and a kill of the control plane 6 s later. A third of the IDs are dated 50 s ahead, and a third are not UUIDv7.
No UUIDv7 completed twice. The last row ran at 5cf869e4, and the others at dbaad464.

| Stores | Survivors | The shard | Other IDs that completed again |
| --- | --- | --- | --- |
| etcd, unchanged | None | Served | 0 |
| etcd, restored in place | None | Served | 46, the stated limit |
| etcd, restored in place | Agents | Halted | 59, only after `recover-ledger` |
| etcd, restored as copies | None | Halted | 42, only after `recover-ledger` |
| etcd, emptied | Agents | Halted | 69, only after `recover-ledger --discard-log` |
| SQLite, restored in place | Agents | Halted | 33, only after `recover-ledger` |

## Controllers

Two runs had two machine types, reclaims, API outages, listings 10 s old, and 30% lost launch replies. The leader was killed or cut off from the markets,
after a launch if one came within 10 s. The second run also emptied the control store. The markets' logs were compared with the slot records about every 3 s.

| Commit | Faults | Launches | Lost replies | Slots launched twice | Samples with an untracked machine | Records and machines at the end |
| --- | --- | --- | --- | --- | --- | --- |
| dbaad464 | 11 | 31 | 12 | 0 | 0 | 6 and 6 |
| 711e5629 | 9 | 32 | 14 | 0 | 0 | 6 and 6 |

The records of the emptied store were rebuilt between two samples.

## Other failed or invalid runs

- The cursor script failed on its own expectation that a wrong `OFFSET` is refused. The client then gets its own answer from that byte, and no document promises otherwise.
- The first cache run on llama.cpp was invalid. With two replicas, the second key hit its own entries, and 24 tokens of the template from the probes. It was repeated with one replica.
- Two attempts to reproduce run 4 were invalid: one client did not know `response.incomplete`, and in the other no such stream ran on the killed replica.
- The slot script's own test, a changed address, was negative for the right credential too. The result above rests on the controller's log.
