# The independent check before release 0.4.0

A model tester that had written none of the product did this check. It recorded what clients sent and received while real processes failed under load.
Its checker imports nothing from `spotmesh`. It is the first independent check of canary rollouts, and of rate limits under faults. It follows [the check of receipts](independent-check-receipts.md).

In 40 runs, with 215,806 attempts and 955 faults, **no text was wrong, no ID completed twice, and no stream ended silently.**
On the release's code, three of seven cases failed the checker: by an open issue of placement, by an answer that was lost in a documented way, and by a logged exception.

## Promises

| Source | Promise | Result on the release's code |
| --- | --- | --- |
| Guarantee 1 | One complete response per key and ID, with the whole text, tool call and usage. Any other ends with an error. | Held |
| API, clients | An answer survives its replica. With a transport, it also survives its router. | Held, apart from [documented exceptions](#documented-exceptions) and finding 6 |
| Guarantee 2 | A refusal comes within 200 ms, with `Retry-After`. An admitted request waits at most 1.5 s. In 99% of streams, gaps are at most 250 ms. | Held, [at a small scale](#timing) |
| Guarantee 3 | A missed floor shows as `degraded` within 5 s, and is restored. | Held. Only the number of replicas was checked, not regions or the reserve. |
| Guarantee 4 | No slot is launched twice. No machine lacks a record for 60 s. | Held. Records were compared only as counts per region. |
| Operations | All routers assign a conversation to one revision. A higher share keeps the canary's conversations. An answer stays on its revision. A rollback sends the canary nothing new. | Held |
| Residency | A limited key's prompts reach no engine or endpoint elsewhere, also if the limit is added while it streams. Routers elsewhere answer 421. | Held |
| Residency | A geography with a limited key keeps two replicas. | **Not at `max_replicas`**: finding 4 |
| Rate limits | A limit in requests or tokens holds over all routers, and never ends a reconnect. | Held. No interval exceeded it by over 1.8 requests, beyond the refill that separated routers may grant. |
| Ledger | Handovers, added shards, and old or empty disks lose no ID. | Held |
| Usage | Each complete response has a `completed` record with its key, output tokens and revision. | Held |

## Method

- Each case is a service in its own network and PID namespaces, with `spotmesh market` and the agent's HTTP engine. Only etcd had TLS.
- A mock engine samples each token. The token names its revision and machine, and has a checksum of all earlier text. A quarter of the tool calls have 44 KB.
- Clients are plain HTTP, OpenAI's and Anthropic's Python SDKs with and without the transport, the JavaScript transport behind a small relay, and `spotmesh proxy`.
  They send chats, completions and messages, streaming or not. They retry, hang up, send one ID three times at once, and replay completed IDs.
- Faults are SIGKILL, SIGTERM, pauses, throttling by SIGSTOP, slow engines, notices, and packets that nftables drops in one or both directions.
- The checker was tested with 22 edits to real records, such as a dropped token, a second completion, a change of revision and a refusal at 210 ms. In the last pass it detected all.
- The fault cases shared 12 cores with other work, at load averages of 40 to 140. Steal time was under 1% in all passes and timed runs. The first runs and the single ones did not record it.

The scripts are not in the repository.

| Case | What happens |
| --- | --- |
| Canary | Two machine types. Shares of 0.25 and 0.5, random faults, the loss of all canary replicas with a router, a restart of all controllers, a rollback, a second canary, and its completion under faults. |
| Keys | A full fleet with overflow and notices. Keys with a geography or a rate limit. Routers, overflow agents and the endpoint fail, and Europe loses all replicas. |
| Ledger | Three servers on three etcd members, with 35% of IDs duplicated. Faults during handovers, an old disk, random faults, and a shard that is added in a partition. Large ends need several receipts. |
| Mixed | Routers, replicas, ledgers, controllers and control store members fail, with notices and 15% lost launch replies. Then the floor is broken while the markets are unreachable. |
| Stalls | Pairs of replicas stall, slow down, hang and pause, on a nearly full and then an overloaded fleet. |
| Geography | A fleet at `max_replicas` repeatedly loses all replicas in Europe. |
| Timing | See [below](#timing). |

## The release's code

The last pass ran once at a615ba0b, with seed 7. Its `src/` and `clients/` are those of 705a0abe. *Moved* counts complete answers with tokens from several replicas.

| Case | Attempts | Complete | Moved | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| Canary | 4,258 | 2,525 | 26 | 27 | Passed. 24 answers moved across machine types, and 32 reconnected. The canary had 21 of 57 conversations, and then 33 of 65. |
| Keys | 4,633 | 1,838 | 75 | 24 | **Failed**: finding 5. 229 answers overflowed, and 8 of those reconnected. |
| Ledger | 6,836 | 2,119 | 0 | 41 | Passed, with 5 attempted handovers |
| Mixed | 2,794 | 1,275 | 78 | 43 | Passed |
| Stalls | 3,411 | 1,400 | 182 | 19 | **Failed**: finding 6 |
| Geography | 4,287 | 3,025 | 59 | 3 | **Failed**: finding 4 |
| Timing | 17,857 | 4,222 | 51 | 2 | Passed |

### Documented exceptions

The checker counts these separately. It infers their causes from the times of faults.

| An answer ended early, or its ID was used up, because | Count in the last pass |
| --- | --- |
| A duplicate or an earlier attempt took the ID. | 132 |
| Its router failed, and the client had no transport. | 78 |
| No replica of its revision or geography was left. | 17 |
| The client hung up at the answer's end, or had no transport when its connection broke. No retry completed. | 5 |
| Its key was limited to a geography meanwhile. | 1 |

## Timing

Two routers with one worker each, and the client, had a dedicated core each. The other processes shared two. The fleet had 4 replicas, rated for 192 streams of 20 tokens/s in all.
Load went from 40 to 200 and 650 requests/s, of which the fleet carries about 65. At 200, a replica was killed, and later the controller and a ledger server.
The about 50 streams of the killed replica are exempt from gaps. **This says nothing about workers with 1,600 streams**, or about TLS.

| Commit | Seed | Refusals | Slowest refusal | Streams | Longest gap | Slowest first token |
| --- | --- | --- | --- | --- | --- | --- |
| 1bc333f4 | 2 | 13,045 | 24 ms | 4,075 | 111 ms | 136 ms |
| 1bc333f4 | 3 | 13,041 | 33 ms | 4,027 | 136 ms | 128 ms |
| a615ba0b | 7 | 12,964 | 5 ms | 4,027 | 92 ms | 132 ms |

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | Warming the cache for a non-streaming request with tools generated its whole answer again, and counted as no stream. On `/v1/messages` it then logged a `KeyError`. | Fixed in 4019a22a, and not seen since |
| 2 | A conversation's revision also depends on the bytes of its `tools`, which the guide did not say. | Documented in b412c736 |
| 3 | The proxy's 503 `no_routers` lacked `retry-after-ms`. | Fixed in b15eb989, and not seen since |
| 4 | At `max_replicas`, the slots of a geography's lost replicas can go elsewhere, and are not taken back. In a fleet of 5, Europe stayed at one replica for the whole 150 s of the wait, in 3 of 3 runs. In three runs of the keys case it had none for 19 to 31 s, until a reclaim freed a slot. | **Open**, as the known issue `keys-5` |
| 5 | A router logs a `ClientConnectionResetError` with a traceback if a peer has left before its handshake for the exchange of rate limits. No effect on clients was seen. | **Open**, as `limits-1` |
| 6 | One stream with tools ended with `replica_failed`, although it had a transport and other replicas were ready. Its replica paused between the last text and the tool call. The probes cannot prove the mock's parser safe, so the continuation was rejected, and the sampled replay differed. A retry completed. | [Documented](../../docs/reference/engines.md#parsers). The checker has no exception for it. |

One observation breaks no promise. While one router refused connections, a transport whose ID was also in use by a duplicate sometimes raised a connection error, although other routers were up.
By the source, it retries a 409 after any failed exchange, and reports the last exchange's error. It had no output yet.

## Earlier runs

| Commit | Seed | Cases | Result |
| --- | --- | --- | --- |
| a4a66d73 | 1 | Canary | Failed: finding 2. The tester's timeout also ended it early. |
| a4a66d73 | 1 | Keys | Failed: findings 1 and 3 |
| a4a66d73 | 1 | Ledger | Failed with 47 lost answers, through the tester's error. For 46, the relay's exception had overwritten the error code. Each was a duplicate or a replay of an ID that completed. The other retried an ID that it had used up by hanging up. |
| c232ce5c | 1 | Mixed | Failed: finding 1 |
| c232ce5c | 1 | Stalls | Failed: one stream ended when its fourth replica failed, which is `known-31`. |
| 9aff9748 | 2 | The first five | Ledger and stalls passed. Canary, keys and mixed failed by findings 1, 3 and 5. |
| b412c736 | 3 | Ledger | Failed: finding 3 |
| b412c736 | 1 | Timing, on shared cores | Failed both timing promises, and is invalid: the client stalled for up to 0.32 s, and fell behind its schedule. |
| 4264ecdb | 4 | The first five | Passed. The checker's own test crashed, because it found no record to edit. |
| c3f05f1d, 7365c225 | 1, 2 | Geography | Passed. These waited only for one replica in Europe. The logs showed that a second was missing. |
| 7365c225 | 3 | Geography, waiting for two | Failed: finding 4 |
| 7365c225 | 5 | The first five | Passed. The checker missed one of its 20 edits. |
| b0bec7f9 | 6 | The first six | Keys failed by finding 5, and geography by finding 4. The others passed. Two streams met `known-31`. |

The checker changed between these runs, and nobody else has reviewed that:

- After seed 1, it groups conversations by the encoding of their tools. It also accepts the failure of a fourth replica, and a conflict with the client's own earlier attempt.
- The edit that it missed was a lost answer. It had ignored replicas younger than 8 s when it asked whether one could have continued. It now counts each replica that has had a request.
  The fault runs with seeds 3 to 5 were checked again, with the same results.

## Not checked

`/v1/responses`, real engines, reasoning and stop strings, the JavaScript SDKs, TLS, load balancers and router weights, delays on links, clock faults, restores of whole stores, and processes of 0.3.0.
No run forced an agent's rejection after the response's head, and the checker does not show whether one occurred. Placement was checked only for the promises above, not for cost.
