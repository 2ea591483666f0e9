# Reaching 25,000 requests/s on real machines

## Problem

Everything worked at reduced scale. At 200,000 open streams on 64 router cores, the first run refused 14% of the
requests, and over half of the streams had a gap above 250 ms. The fleet had room throughout: every refusal came from
a router worker that was behind.

The machines were shared 8-core virtual machines, in four sites with real delays. They were slow and uneven. A
`send()` cost about 13 µs, touching a cold Python object about 300 ns, and the hypervisor withheld up to a quarter of
a machine's busy time. Which machines were slow changed from run to run.

## Steps

The first four runs lasted 180 s, with a reclaim wave and other faults. Each row changes several things, so only the
remarks below it give gains by themselves. Runs on such machines also differ by more than some of these gains.

| Run | Changes | Bad per million | Streams with a gap over 250 ms |
| --- | --- | --- | --- |
| 1 | 100 ms flush; 4 workers and their generators per machine | 145,250 | 54% |
| 2 | Reno, 135 ms flush, generators poll in batches, fewer links | stopped early | 0 to 46% by machine |
| 3 | 2 or 3 workers per machine | 6,011 | 2.9% |
| 4 | Every worker and generator pinned to a core | 8,539 | 3.1% |
| Peak 1 | 170 ms flush, bounded first gap, floor links only near the floor | 1,985 | 2.4% |
| Peak 2 | 170 ms only at saturation, a limit on open streams, home workers | 936 | 1.2% |
| Peak 3 | The limit follows a rise from zero; workers at a higher priority | 0, but one router machine was lost with its records, so the run is not valid | under 1% |

- **Merging is the only large lever.** Half of a worker's time was `send()`. Going from 3 to 5 tokens per send removes
  40% of the sends.
- **The first gap was the longest.** An engine's second token can just miss a flush, which made healthy machines show a
  p99 of flush + 62 ms. Sending that token at once when it would be late brought the p99 to flush + 36 ms.
- **A longer interval is not free.** At 170 ms on all workers, machines that had shown 0.0% long gaps showed 0.1 to 1%,
  because any 80 ms stall now counted. Hence the last step only above 80% CPU.
- **Refusing on backlog made a slow second into bad requests** that would all have been good. A limit on open streams,
  with a floor at the recently sustained load, removed those. It then refused during the first minute, when its memory
  of the sustained load was still rising from zero: all of the refusals of peak 2 came before 110 s.
- **Network softirq steering (RPS) and huge pages did nothing.** RPS left workers at the same CPU and added 50% to the
  generators. Huge pages saved 3 to 8% in a cache-miss loop and nothing in the router.
- **Reno** was chosen because the hosts defaulted to BBR, whose periodic four-segment window looked like the cause of
  gaps of about 260 ms. That was a guess, and it was never isolated on the WAN. On loopback it made no difference.
- **Observing a run disturbed it.** Reading the histories on the router machines during peak 2 coincided with 2% long
  gaps on most of them, and with its 643 late first tokens. Peak 3 was left alone.

## Thin fleets

A fleet of 600 replicas with 20 streams each costs far more per token than the real one, because each process pays for
its wake-ups: about 0.9% of a core. With routers, generators and replicas on the same five 8-core machines, three fault
scenarios broke the timing promises. Routers got machines of their own, an agent now flushes all its links in one
wake-up, and links per replica fell from up to 12 to up to 5.

## Faults found only at full size

| Symptom | Cause | Fix |
| --- | --- | --- |
| 200 machines bought in the first minute of flat traffic | The mean stream duration was still rising from zero, and the forecast took that for a trend | [demand-estimate.md](demand-estimate.md) |
| 300 machines bought after a router's pause | Its backlog counted as one second of traffic | The same |
| Refusals of 430 ms when a partition healed | About 180 pending TLS handshakes finished together | At most 12 first dials and 12 retries are pending |
| Refusals of 590 ms after a router's pause | Some 2,000 stale connections were ahead in the accept queue, and streams hopped between dead links | An accept queue of 512; a worker that wakes closes all links first |
| Refusals of 660 ms when the first replica returned after a total loss | Every worker saw it as free, and far ones started streams without credit | A far replica requires stream credit |
| With 2,300 agents, controllers never caught up, and agents terminated their machines | A handshake took 4 ms with the system's P-384, and 4,096 queued ones were all for peers that had timed out | P-256, an accept queue of 256, and backoff after a timeout |
| Refusals of 460 ms for duplicates between Europe and Asia | The checker counted the client's TCP handshake | It subtracts that round trip; see [independent-check.md](independent-check.md) |

## Memory

See [soak.md](soak.md).
