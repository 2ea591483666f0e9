# Routing and cost in the third full-scale run with conversations

The run of *agents* at 70d98d44 had 51,652 bad requests per million, at a cost of 0.450. Asia's three hosts of simulated replicas were out of CPU time.

The evidence is partial. It is a sample of 100,000 of the 1,539,742 suspect attempts, and at most 19,999 log lines of each kind.
The `link_silent` lines all come from us-east's routers.

## Errors

| Finding | Cause | State |
| --- | --- | --- |
| 224 refusals without `Retry-After` | A starved agent rejected the request after the router had sent the response head, which it does after 3 s. The router then refused it with an error event. All 17 sampled cases were at Asia's routers, after 3.0 to 7.1 s. | Fixed, see below |
| 431 `interrupted` requests | 233 were due within 10 s of the two router kills, which broke 238 connections. The 13 sampled ones had no response head, so the transport began a new attempt. The checker names a bad request after its first attempt. The other 198 match the refusals above in number. | No cause of its own was found |
| 56 `replica_unreachable` | It is the reply to an attach-only reconnect, which the client repeats elsewhere. All came 2 to 3 s after a router was killed, for replicas in Asia. 22 of these answers were then continued on another replica. No attempt in the run ended as `reconnect_failed`. | As designed |
| 5 streams with an error event | Not identified in the sample. Apart from refusals and reconnects, routers logged only the three 409 codes. Of the 59 sampled error events after output, 56 were due at 273 to 394 s, while the ledger stalled. So a claim's verdict probably came after the output had begun. | Open |

**The fix for the refusals.** A stream that has its response head is no longer refused. It becomes a resume, and so uses the agents' own limits.
Its first token is late, but the client gets its answer. While no replica has a free stream it waits, up to `stall_timeout_s`. Before, a resume without a first token failed at the TTFT target, also with a head.
That opens no way around admission: the router has admitted the request, it is charged to the resume budget, and the agent queues it behind new requests.
In virtual time, an agent that reads its link 3.5 s late reproduces the fault. A link that is silent in both directions usually does not, because even an attempt to move a stream marks it as a resume.

## Late first tokens in us-east

Placement ignored where the traffic was, and the routers then borrowed Asia's starved replicas by design.

A geography's cell gets its share of the fleet, and borrows what it lacks from the nearest surplus (`Cell._assign_intervals`).
The counts are from the markets' logs, with a load time of 360 s, and include replicas under notice. The borrowed share is computed from them.

| Time | us-east (35% of the traffic) | us-west (25%) | Europe (25%) | Asia (15%) | Part of us-east's cell in Asia | Late first tokens per million in that minute: us-east, Asia |
| --- | --- | --- | --- | --- | --- | --- |
| 300 s | 170 (28%) | 158 | 144 | 131 (22%) | 16% | 6,114 and 78,483 |
| 700 s | 154 (26%) | 162 | 136 | 132 (23%) | 17% | 5,565 and 39,235 |
| 900 s | 154 (24%) | 179 | 159 | 156 (24%) | 25% | 12,625 and 91,455 |
| 1,200 s | 132 (21%) | 167 | 159 | 167 (27%) | 33% | 30,480 and 132,815 |

- 98% of us-east's logged `link_silent` moves left a replica in Asia. 74% of its late first tokens also had a token gap over 250 ms.
- Of the sampled 429s, 83% were at Asia's routers and 17% at us-east's. Europe and us-west had under 1% together.
- A turn whose holder is stalled is refused unless another replica has a short queue. The checker counts starved replicas as room. That probably explains most of the 6,664 per million that were refused with room.
- The logs do not show whether us-east's own replicas were short of prefill. Equal shares give every cell the same load, but us-east's hosts had most of the delays that the checker gave to engines.

There were two reasons for the placement:

1. The first fleet is bought before any demand is known, so it follows the number of zones. Later, `Locality` raises Asia's price by under 1%, which moves nothing.
2. From 380 s on, every us-east region was sold out or reclaiming for most of the time. Only 27 of 167 later launches went there, and 43 went to Asia.

**Proposed:** until demand is observed, take each geography's share of the configured router workers as its share of the demand. Here that is 33, 26, 26 and 15%.
Price a borrowed replica by the requests that it makes late. [Such a first fleet did worse in storms](../../decisions/geographic-placement.md), so only later launches follow the traffic.

## Moves from silent links

Routers moved 467,948 streams for `link_silent`. In the logged sample, 87% had no first token yet. Such a stream moves after 0.65 s of silence.
11% of the moved requests moved two or three times.

Routers kept sending new work because `LinkHealth` has no memory. One frame ends an ejection, and `ReplicaLoad.cost` has no term for an agent's delay.
The reported speed is the engine's, which was mostly normal. Within a cell's share, a starved replica therefore looks as good as any other between two pauses.

In virtual time the moves did harm. The runs used `benchmarks.goodput` with *global-agents*, 600 replicas, a scale of 0.04 and seeds 1 and 2.
For 40 s, Asia's agents paused for a lognormal time with a mean of 0.3 s, and ran for a mean of 0.1 s in between. Each run had about 40,000 requests.

| Variant, each by itself | Bad requests | Moves | Bad requests in `pause-hosts` |
| --- | --- | --- | --- |
| As in the run | 555 and 532 | 3,349 and 3,183 | 1,352 and 2,632 |
| The mean recent stall is added to a replica's cost | 450 and 467 | 3,386 and 3,159 | Not run |
| No move in the first 4 s of a silence | 316 and 326 | 0 | Not run |
| No move until a stall outlasts the longest one from which that replica recently recovered (60 s memory) | 341 and 385 | 1,455 and 1,442 | 688 and 2,202 |

The last variant was the proposed fix. Unlike the third, it does not delay the moves from a replica that fails without earlier stalls.
Its price is that a replica which stalls and then really fails keeps its streams for up to 4 s. Its gain did not repeat when it was built again. [Replicas that stall](../../decisions/stalling-replicas.md) has the rules that were adopted, and their price.

## Cost

The run billed about 669 machines for a demand of 495. A cost of 0.413 allows 614.

- The forecast was 547 to 553 replicas from 370 s on, where the prediction had 501. Those 47 machines are 0.032 of the missing 0.037.
- The likely cause is the cached share. It was 0.85 to 0.88, and the prediction's model rises to 0.89. With prompts of about 1,070 tokens, prefill and its reserve need 476 replicas at 0.88, 531 at 0.865 and 549 at 0.86.
  So below 0.873 prefill sizes the fleet, and each 0.01 costs 36 replicas. The controllers do not log their inputs, so this is computed and not observed. Late streams would also raise the forecast.
- The 50 launches at 400 s answered the first wave. They replaced its predicted losses, and raised the headroom from 94 to 121.
- The 34 retirements at 1,240 s came after the traffic had ended at 1,200 s. They are not scored.

**Proposed:** log the stream count, prompt rate and cached share with each launch decision. Repeat the run with enough CPU time in Asia before changing the policy, since every move is a cache miss.
The log was added, and [the sizing was kept](../../decisions/cache-headroom.md#is-the-fleet-larger-than-it-must-be).
