# Limits per key and minute

## Problem

A key's requests arrive unevenly at any of about 200 workers on 12 routers, up to 230 ms apart. Their sum must stay within 10% of its limit.
No request may wait for another process, and routers and controllers die.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A counter in the store | A round trip per request, and the store is allowed to be down. |
| An equal part per worker | A client with one connection would get 0.5% of its limit. |
| Parts that the controller allocates by demand | A dead router's part must be reclaimed, and parts freeze during an election. 60 requests a minute do not divide among 200 workers. |
| A table in shared memory per router | It removes only the smallest delay, and needs a fixed size. |
| **Every process has a copy of the whole bucket, and usage is passed around** | Chosen. Nothing is owned, so nothing is lost with a router. Overdrafts are debts, which makes the average exact. |

Supervisors push usage to each other over WebSockets on their admin ports. A relay through the controllers' existing links would have needed no new connection, but it reports once a second.
A connection begins with the sender's levels, so a restarted router does not grant a second minute.

## Random admission near zero

With copies alone, every worker sees the same refilled token and spends it, and the key then waits out the debt. So a worker that expects more attempts elsewhere
within 250 ms than the remainder admits with the probability at which they fit. This is the global random drop of Raghavan et al., "Cloud Control with Distributed Rate Limiting" (2007).

Usage over the limit, in every window of a minute from 90 s to 240 s. Virtual time, 80 ms between routers, one seed. Requests have 1,000 tokens on average.

| Limit per minute | Offered per second | Workers | Copies alone | With random admission |
|---|---|---|---|---|
| 60 requests | 100 | 32 | 0.90 to 1.07 | 0.97 to 1.05 |
| 60 requests | 500 | 192 | 0.73 to 1.25 | 0.97 to 1.03 |
| 600 requests | 500 | 192 | 0.97 to 1.03 | 0.99 to 1.01 |
| 6,000 requests | 500 | 192 | 0.99 to 1.01 | 1.00 |
| 60,000 tokens | 100 | 32 | 0.88 to 1.09 | 0.97 to 1.04 |
| 300,000 tokens | 50 | 32 | 0.97 to 1.01 | 0.98 to 1.01 |
| 1,000,000 tokens | 500 | 192 | 0.97 to 1.04 | 0.99 to 1.00 |

That table is from messages every 20 ms. With the final intervals, the last column stays within 0.97 to 1.04.

The first minute has 2.00 to 2.05 times the limit: the full bucket and its refill. A sliding window would not, but it serves a flooding key in bursts once a minute, which the policy would buy machines for.
A smaller bucket would refuse clients that stay below their limit in every minute.

On real processes, `test_usage_under_faults.py` admitted 97% to 99% of the allowance in five runs, while the leader and both routers were killed in turn.
In one run with 6,000 tokens per minute, the leader and a router were killed, and the other servers reloaded their certificates. Four windows of a minute, from 30 s on, had 98% to 102% of the limit.

## Cost

The target was 5% of a router's CPU time, for limits and usage records together. Separate runs differ by 7%, so `benchmarks/router/alternating_router.py` switches both on and off in one router,
and each slice of time is compared with its two neighbours. 3,125 streams of 240 tokens, one key with both limits, 60 s per run, 95% intervals.

| Version | Worker | Supervisor's event loop |
|---|---|---|
| Messages every 20 ms, at 28% steal time | 3.4% ± 2.2%, 1.4% ± 2.5% | Not separated |
| The same, at 2% steal time | 5.8% ± 1.3%, 5.6% ± 1.8% | 1.7%, 1.8% |
| Every 100 ms unless a message has over 1% of a limit, and fewer calls per request | 3.8% ± 2.6%, 6.1% ± 2.8%, 4.5% ± 3.3% | 0.4%, 0.5%, 0.4% |

The sum fell from 7.4% to 5.3% ± 1.7%. The thread that writes records adds about 0.4%, by an earlier timer. So the target is probably missed, by less than the interval.
Only the supervisor's gain is resolved, and the two changes were not measured apart. The longer interval needs longer slices, which widened the intervals. The denominator leaves out the supervisor's other threads.
Keys with under 100 requests a minute always use the short interval, so a router with many of them pays the first version's cost for messages.

### A second round

Timers in the worker gave 7 µs each for admitting and reserving, and 4 µs for settling. A record took 7 µs at the median, but 17 on average. The likely cause was the first write to each page of the ring, a page fault in a virtual machine.
The writer now maps the whole ring at its start, and a token bucket is read without a tuple or a call of `min()`. The faults ended anyway once the ring had wrapped, after about 90 s, so a long-running router gains less than this benchmark shows.

A single run cannot decide the target, so four ran at a time, on 32 shared AMD EPYC vCPUs. The intervals are 95%, from the spread between runs.

| Version | Runs | Worker | Supervisor's event loop | Sum, with the writing thread's 0.4% |
|---|---|---|---|---|
| Before | 12 | 4.3% ± 0.9% | 0.4% | 5.1% ± 0.9% |
| After both changes | 36 | 3.6% ± 0.4% | 0.4% | **4.4% ± 0.4%** |

**The target is met,** for one key at 3,125 streams. The gain itself is within the intervals, and the two changes were not measured apart. Single runs of the new version gave 1.0 to 6.3% for the worker.
The thread's share is still that of the earlier timer. Slices without accounting still count a request's start and attach its callback, so the figure leaves those out.

## Details that were wrong at first

- Workers were to take the lower of their own and the reported level. A refund, such as for a rejected prompt of a million tokens, would then never have reached other workers. Token levels are now replaced.
- The other workers' rate did not decay between reports, so the first request after a burst's `Retry-After` could be refused at random.
- Reconnects were never limited, so one cursor could start any number of answers. A continuation that needs admission now meets the limits too.
- Refunding a request that is refused for capacity looks fair. But the bucket then stays full in a shortage, and all of the key's excess counts as demand.
