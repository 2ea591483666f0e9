# One slow router worker

[overload-control.md](overload-control.md) has the design that replaced this one.

## Problem

Nearly every bad request of the [full-scale runs](../measurements/full-scale.md) was a refusal by a router on a slow machine, while the fleet
had room. I had put that down to the machines. This entry reproduces it on one machine, and shows that the router made it far worse.

The reproduction stops a worker with SIGSTOP for a share of the time, as a hypervisor does. **The first guess was that the stream
limit reacts to stalls too early. It does not.** One worker with 3,125 streams refused nothing in 40 s at 25 or 40% steal,
with stops of 5, 20 or 50 ms on average. At 50% it refused in one case of three (9%).

That benchmark has one worker and no retries. `python -m benchmarks.slow_worker` has three workers behind one port, and the
scenario's clients. With 60% stolen from one worker for 70 s, **32,400 requests were bad, although that worker's whole share was
26,000**. The two others had room.

A refusal frees its connection within 20 ms, and a stream holds one for 8 s. So a client's pool always had an idle connection
to the slow worker, and never opened one to the others. Retries took the same connections. The slow worker got over half of all attempts,
and refusing them used up the CPU time that it had left.

Whether this is what happened at full scale is **not established**: those records do not say which worker refused. It fits the last
run, in which one machine made every refusal. If that whole machine was slow, the fix helps only behind a load balancer, because the
scenario's clients keep a router that answers.

## Options

| Option | Verdict |
| --- | --- |
| Redirect with 307 | Not tried. Clients drop `Authorization` on a redirect to another origin, and workers share one port. |
| Pass the socket to a sibling | Not tried. TLS state cannot move, and it does nothing for another machine. |
| `Connection: close` on streams, before any refusal | Not tried. It acts one stream duration late, and some clients then take a cut stream for a whole one. |
| **`Connection: close` on refusals, with a retry hint of 100 to 300 ms** | Kept. The two were not measured separately. |

Each row below is one step. The machine's speed varied so much that some runs never reached the worker's limit.

| Step | Steal | Bad per million | Before, same case |
| --- | --- | --- | --- |
| At most 50 closes a second | 60% for 70 s | 132,909 | 265,286 |
| A budget of 500 new connections a second, so closes rise while the clients go elsewhere | The same | 925 | |
| The same, three pairs | The same | 3,642, 0, 3,576 | 277,120, 0, 321,387 |
| Read a request in the iteration that accepts it | 65% for 70 s | 1,997, 2,684, 1,129 | 256,823, 278,732, 5,827 |
| A budget of 200 (rejected) | The same | 19,928 | |
| **Only when the limit is near the usual load (kept)** | 68% for 50 s | 5,876, 5,140, 2,582 | 190,433, 179,699, 180,434 |

The scenario's clients take the short hint for both retries. OpenAI's SDKs get it only for the first, so that an overload of a second or
two does not use up both. They will see more late requests than these figures show. Reconnects on loopback also cost no round trip.

## What it costs

- **A reconnect delayed the next refusal by a loop iteration.** The p99 refusal rose from 111 and 131 ms to 236 and 226. Reading on accept
  brought it to 179 to 194, against 101 to 157 without closes. With the kept design it is 183 to 201 ms against 163 to 239.
- **In a surge, closing only did harm.** One worker was offered 17,600 streams. The median p99 gap of eight runs was 275 ms with closes,
  210 without, and 254 for the previous release. So a worker closes only while its limit is under 115% of its usual load. Then
  the gaps were 208, 209, 211, 219, 232 and 262 ms, against 203, 205, 205, 214, 218 and 293.
- **If all three workers are slow, nothing is gained.** At 65% steal, before that last step, there were 237,935, 279,256 and 166,562 bad per million
  against 293,627, 320,700 and 15,059. The p99 refusal was 201, 202 and 167 ms against 155, 183 and 110, and about 54% of the streams had
  a long gap against 44 to 60%. The last step does not exclude this case.
- **The slow worker's own streams still have long gaps.** It sheds only what it cannot carry at all.

## With client TLS

**Closing is off.** It traded bad requests for late refusals, which a promise forbids. Each row is one run, with 72% stolen from one
worker at 2,000 streams. The test machine's clients prefer P-384, whose handshake takes 4 ms.

| Curve | New connections a second | Bad per million | Refusal at p99 and at most, s |
| --- | --- | --- | --- |
| P-256 | No closes | 396,621 | 0.20, 0.59 |
| | 10 | 213,561 | 0.42, 1.01 |
| | 30 | 79,270 | 0.37, 0.80 |
| P-384 | No closes | 385,480 | 0.20, 0.64 |
| | 10 | 124,550 | 4.2, 7.4 |
| | 30 | 146,847 | 7.1, 9.8 |

The first TLS run also showed that **a burst of handshakes starves a worker**. At 1,130 requests/s from time 0, which is 1.5 times the sizing
rule, a worker took up to 256 handshakes per loop iteration. Streams slowed down, so their clients opened more connections. On seven cores
nearly every request was bad, and the supervisor killed one worker for 60 s of silence.

| Accepts per iteration | Case | Result | With 256 |
| --- | --- | --- | --- |
| 8 | 500 requests/s on two workers, one run | 0.8% long gaps | 12.6% |
| 8 | One slow worker, one run | Slowest refusal 1.3 s | 0.27 s |
| **32 (kept)** | 500 requests/s, four runs | 12, 18, 37 and 30% long gaps | 18, 20, 39 and 33% |
| **32** | 1,130 requests/s on 16 cores, one run | p99 gap 0.46 s; 31,378 bad; p99 refusal 1.56 s | 1.02 s; 29,066; 1.19 s |

So 32 bounds an iteration and little more. It moves delay from open streams to new connections. A worker cannot refuse before the
handshake, and such a burst still breaks both timing promises.
