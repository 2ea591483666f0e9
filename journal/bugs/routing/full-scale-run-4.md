# The bad requests and long gaps of the fourth full-scale run

[The run](../../measurements/agents-full-scale.md) of *agents* at 79a0737e had 5,969 bad requests of 20.6 million, or 290 per million, without the regenerated calls. 2.5% of the streams had a gap over 250 ms.

The evidence is partial. It has the first attempt of every bad request, and each router's and host's CPU samples at 5 s. It has all attempts of us-east's clients around 540 s and 900 s,
the stall records of us-east's routers and generators, and the logs of 6 of the 39 routers. The gains below are estimates from these counts. None was measured.

| Group | Bad requests | Per million | Mainly caused by |
| --- | --- | --- | --- |
| [Two routers killed](#two-routers-killed) | 2,200 | 107 | The harness |
| [Two routers throttled](#two-routers-throttled) | 2,150 | 105 | The product |
| [Twelve replicas lost without notice](#a-loss-without-notice) | 240 | 12 | The product |
| [All others](#all-others) | 1,380 | 67 | Steal time, which the product avoids too slowly |

So a perfect harness would still have missed the target of 100.

## Fourteen requests never completed

**Nothing points to a lost answer or a used-up ID.** Exactly 14 requests had no content in their last attempt. No transport gave up on a stream, and all 82 error events were `duplicate_completed`.

| Requests | What happened | Evidence |
| --- | --- | --- |
| 7 | A throttled router replied 503 after 1.6 to 1.8 s, and the client never tried again. | Their only attempts, at 901 to 903 s |
| 1 | Three attempts got `over_capacity` within 60 ms. | A router's log |
| 6 | Probably exhausted retries too | None. They are among 409 requests whose later attempts were not kept: 241 refused, 167 cut by a router's death, and one 409. |

**The seven were a bug, which is fixed.** A worker whose backlog exceeds the TTFT target sends `x-should-retry: false`, so that retries do not lengthen that backlog. The transport obeyed, although eleven routers of its geography had room.
The header is not recorded, but nothing else ends a request after one 503. A request with `new.failover` is now retryable while a peer has room, since its retry goes to another router.
Such a request is still late, so the score gains nothing. An SDK without the transport still gets the error.

The one first attempt with a 409 got `request_in_progress`. Its stalled generator sent it 1.8 s late, and only the scenario's duplicate of it can have held the ID then.

## Two routers killed

The harness runs all clients of a router in three generators on that router's host. So each generator had to reconnect about 2,000 streams at once.

- **Proven:** after the second kill, each of the three stalled for 1.5 to 2.5 s of the next 2.8 s, up to 0.83 s at a time, nearly all of it CPU time. On the one neighboring host that I checked, no worker or generator stalled for 0.1 s.
- **Proven:** 1,473 requests first reached a router over 0.5 s late, 1.3 to 1.5 s at the median. 1,470 of them then got their first token within the target. They are spread evenly over the surviving routers.
  The schedule's lag was at most 1.41 s, so many had first tried the dead router.
- **Inferred:** the same stalls explain most of the others. 485 requests were waiting for their first token at the dead router, and got it 2.0 to 2.4 s after the kill. That equals the median pause of all 11,986 reconnected streams, 1.98 s.
  167 had no response head, and began again.
- **Inferred:** part of that CPU time is deferred work. A generator parses a stream only when its exchange ends, whereas a real client has already done so.

The dead router's host also rose from about 20,000 to 48,000 and 55,000 packets/s, which is the limit of its network.

## Two routers throttled

Their workers needed 0.72 of a core, and got 0.3. One of the two hosts also had 22 to 31% steal time just then, and had 71% of the bad requests.

| Seconds after the throttle | Before | 0 to 1 | 1 to 2 | 2 to 3 | 3 to 5 |
| --- | --- | --- | --- | --- | --- |
| New requests/s at the two routers | 1,260 | 1,230 | 430 | 76 | 27 |

The weights moved the load in 1 to 2 s, and 1,304 requests that were due in those 2 s were bad. That is four fifths of them. In all, 743 timed out, 529 were refused after a median of 1.4 s, and 348 had a late first token.
This is [the first second of a slowdown](../../decisions/slow-routers-and-transports.md#the-first-second-of-a-slowdown), with workers that needed 0.72 of a core instead of 0.39.

- All 533 late ends were on the host with steal time. They came a median of 3.4 s after the engine's end. Whether the tokens or the receipt waited is not recorded.
- 275 bad requests were due in the last 90 s of the throttle.
- 66 refusals were 429s, which say that no peer has room. That was wrong, and I did not find why. A probe that times out counts as a peer without room.

## A loss without notice

237 resumed streams ended late. The median one waited 3.6 s for a new replica to start it, and then 0.6 s for its next token. So the time was lost before the engine.
That it was the routers' resume budget is inferred. A run at a tenth lost 141 requests in the same event, so this group does not grow with the fleet.

## All others

1,213 had a late first token. For 382, the router's host had over 20% steal time in that sample, as 2% of all such samples had. For 339 more, the replica's host had.

| Longest phase | Requests | Where |
| --- | --- | --- |
| Client to agent | 538 | 337 at one router, whose host had 34 to 44% steal time from 730 to 742 s. Its 96 at 1,020 s are unexplained. |
| The agent's queue, or the engine | 626 | 213 on the one host of replicas that had 22% steal time throughout |
| First token to client | 49 | |

168 were refused. About 70 of those came in us-east at 1,120 s, in the middle of the last wave of reclaims.

## Long gaps

**I expected garbage collection or a periodic task, because 79% of the workers' stalled time was their own CPU time. The records show neither. The workers were nearly saturated.**

- A stall is a timer that runs 20 ms late, so a busy iteration of the event loop counts. On us-east's unthrottled routers, the median stall took 30 ms. Only 140 of 57,959 exceeded 100 ms, and 22 the tolerated 150 ms.
- The one worker whose stall times I analyzed has no period in their spectrum. A worker runs no full collection in its first three hours. The young collection at each tick was not timed.
- In six large bursts of long gaps that I examined, no stall exceeded 102 ms. Instead, several iterations of 30 to 100 ms followed each other. The send queue gets 5 ms of each, so a round of sends probably took over 250 ms.

| A worker's CPU share in 5 s, with under 5% steal time | Under 0.55 | To 0.65 | To 0.70 | To 0.75 | To 0.80 | Above |
| --- | --- | --- | --- | --- | --- | --- |
| Samples | 1,042 | 544 | 3,475 | 5,036 | 682 | 13 |
| Share of the time in stalls | 0.3% | 1.3% | 4.2% | 5.8% | 9.9% | 26% |

| Geography | Asia | Western US | Europe | Eastern US |
| --- | --- | --- | --- | --- |
| A worker's CPU share | 0.63 | 0.67 | 0.68 | 0.70 |
| Streams with a long gap, at the median router | 0.4% | 0.8% | 1.3% | 3.9% |

When the throttle moved a sixth more load to us-east's other routers, their share of new streams with a long gap rose from 5.5% to 13%.
The CPU share hides how close the limit is, since a busier worker merges more tokens into each send.

Steal time is the second cause. Above 20% of it, a worker had 30 stalls over 100 ms a minute, against 0.2 below 5%. And one host of replicas had 101,702 of the 152,791 gaps that the checker gave to agents, which also raises us-east's figure above.
The checker's 436,683 gaps for workers are an upper bound, because it takes the most stalled of a router's four.

## Proposed remedies

| Change | Expected gain | Cost or risk |
| --- | --- | --- |
| Harness: spread a router's clients over more generators, or parse streams as they arrive | 71 per million, and up to 105 | More CPU time for generators. The surviving routers then get the reconnects faster, which is untested at this size. |
| A worker that is behind refuses its newest requests first, while a failover is still in time | Up to 63 per million | Earlier variants that gave requests more time starved the streams. |
| Or a transport sends a second copy after about 0.5 s without a response head | The same, and up to 26 from routers with steal time | It multiplies the load when all routers are slow. |
| A quarter more workers, for about 125 requests/s each | Long gaps under 1% on hosts without steal time. A throttled worker then falls behind more slowly. | 39 more cores |
| Give sends a longer slice while their oldest wait nears 250 ms | Part of the long gaps, without more cores | Later first tokens in a burst |
| Resume beyond the budget while the survivors have idle prefill time | Up to 12 per million | It risks the collapse that the budget prevents. |

The target needs the first change, one of the next two, and more workers.
