# Data residency

## Problem

In a trial of 0.3.0, 2 of 6 streams sent to a European router ran on an American replica, and streams resumed there too. No setting prevented it.
A prompt leaves a router by many paths: a first attempt, a retry after a rejection, a resume, a handover, a move from a slow replica, a draining replica
at the end of a rollout, a continuation for a transport, two kinds of warming, a token count and the overflow endpoint. New paths keep appearing.

## Where to enforce

| Option | Result |
|---|---|
| A separate service per geography | Works in 0.3.0, but doubles the control plane, and the headroom of one cannot serve the other. |
| A filter in each choice | Eleven call sites. One that is forgotten leaks silently. |
| The limit as a field of the request | A key that changes would need a walk over streams, retained requests and pending counts. |
| **A check in `ReplicaLink.send()`, by key ID** | Chosen. Messages without text are listed. Every other message must name a key that permits the link, so a new message type is withheld until someone decides. |

A withheld `Start` comes back as a local rejection, so the request is refused in the usual way. An exception there would have ended a worker's tick during warming.
The filters in the choices remain, only to avoid that rejection. The tests cover each half without the other: `tests/router/balancing/test_residency.py` has links without the check,
and one test in `tests/router/dispatch/test_residency.py` disables the filters.

Without any limited key, the check is one truth test per message, and each choice has one dictionary lookup. Nothing is added per token.

## The status of a router elsewhere

503 would have moved existing transports on, but SDKs retry it, and it reads as an outage. 403 reads as a bad key. 421 means "ask another server", and the SDKs show its message without a retry.
A transport ranks that router last from then on. The usual 30 s of avoidance would have sent it a prompt twice a minute.

## The keys file fails closed

The first version only added an option. Reading it as an operator would mistype it found three ways to an unlimited key:

- A second line for the same key, without the option. The last line won. Geographies now intersect.
- A mistyped second line that was meant to add the limit. The first line stayed valid. An invalid line now revokes its key.
- `geography=europe` wrapped onto a line of its own. It has 16 characters, so it became a key, and the real key stayed unlimited. It now revokes the previous key.

A fourth way was a copy that stops between a key and its option. Requiring a final newline everywhere would have broken files of 0.3.0, so it is required only once a file has had `geography=` anywhere.
`keys add` puts that text in a first-line comment, for a router that starts on a cut copy. A hand-written file without such a comment, cut inside its first limited line, still fools a router that starts then.

## Crowding

The guess was that the replicas' cost, which is steep near 100%, would push other keys out by itself. That holds for single requests, but not for conversations,
which stay on their replica until it is full. Virtual time: 3 workers in Europe, 4 replicas there and 6 at 80 ms, 100 rated streams each. The other key runs first,
and the limited key starts as a step. One seed, about 3,900 requests of the limited key per cell.

| Streams: limited, other | Refused, single requests | Conversations | Conversations, with `ResidentRoom` |
|---|---|---|---|
| 385, 0 | 0 | 0 | |
| 385, 450 | 0 | 69 | 31 |
| 385, 530 | 0 | 84 | 17 |
| 400, 0 | | 22 | |
| 400, 450 | | 146 | 109 |
| 400, 530 | | 169 | 67 |

After an unrelated change that reports freed streams sooner, the last column was 0, 8, 51 and 80. All but 12 of those fell in the first 12 s after the step, while the other key's open streams ended.
The other key was never refused. Moving its open streams would remove the rest, at a prefill each. That was not built, because the policy's headroom keeps a geography below 96%.

## The policy

Routers report limited streams, refusals and prompt tokens per set of geographies. The share of attempts was not used: retries inflate it, and it ignores the length of requests.
Each set becomes two requirements, like the floor's: the demand with its on-demand headroom, which any capacity type meets, and with its full headroom, which only spot does.
The risk policy sizes that headroom with a second `HeadroomSizer` over only those regions, because three regions pool less risk than twelve.

At first only measured demand counted. A key with one request in ten minutes would then have found no replica, and its demand would have been forgotten before one had loaded.
So routers also report the limits of all granted keys, and each keeps two replicas.

A worker's random subset of links has too few inside when much of its load is limited, so it adds five per replica of that load.

## Checking

A limited client's body begins with a marker, which the sleeping engine logs for every request. Request IDs would not do, because warming has none.

## Results

Offline, for an hour: 500 replicas of demand in 12 regions, a third of it limited to Europe's three. One of those loses 40% of its machines in 90 s. One seed.

| Policy | Unserved per million | Relative cost | Replicas in Europe at the end |
|---|---|---|---|
| Ignores the limit | 60,532 | 0.380 | 140 |
| Keeps only the demand inside | 4,448 | 0.392 | 166 |
| Keeps its headroom inside too | 0 | 0.434 | 210 |

The first live run of `examples/short/residency.yaml` had no bad request among 26,599, and no leak. It was invalid, because the host lost 22% of its CPU time.
The second was valid, with 0.1% steal time. No request was bad or refused, and all 9,017 limited prompts in the engines' logs were in Europe. The wave took 2 of about 30 machines, without a notice.
A third run, with seed 21 and later code, was also valid, with no leak and no bad request among 26,446. Together the two bound the rate at about 57 per million (95%).
