# Admission: credit, load reports, or both

## Problem

A refusal must arrive within 200 ms, and a replica can be 230 ms away, so a worker cannot ask. Many workers share each
replica, and what they know of it is a round trip old. The fleet should also be used fully: under 100 refusals per
million with 3% spare capacity and uneven origins.

| Variant in `experiments/admission/` | Rule |
| --- | --- |
| `credit_only` | A worker admits only against credit. A replica grants no more than its rated streams. |
| `reports_only` | A worker admits wherever the last load report is under 1.06 x rated. Nothing is reserved. |
| `product` | Both: reports steer up to 1.06, and credit up to 1.25 keeps room for Starts in flight. A near replica may be tried without credit. |
| `unbounded` | Negative control: no admission, and no bound in the agent. |

The first three share the agent's hard bounds, the fair shedder and the retry after a rejection.

## Method

Real processes on one shared 32-core machine: 12 replicas, 3 in each geography, and 8 workers, so that a replica has 8
links as at full size. Origins are 45/25/20/10%, and the busiest geography changes mid-run. Runs last 40 to 60 s.
Variants alternated, and cells list seeds 1, 2 and 3. A request counts as refused if any of its attempts was. Every run
in a table was valid. Only the product ran at full size, where it
[refused none of 4.1 million requests](../../docs/scaling.md) with 3% spare.

```sh
python -m experiments.admission product experiments/admission/reduced-overload.yaml --run-dir D --seed 1 \
    --policy on-demand --set policy.extra_replicas=10000 --set 'routers.*.worker_count=2' --set harness.generators=2
python -m experiments.admission.summary D
```

## 3% spare (`reduced-spare.yaml`: 4,800 rated streams, 35,000 requests a run)

| | Refused per million | Late refusals | Agent rejections | TTFT p99, s |
| --- | --- | --- | --- | --- |
| One ideal pool of the rated streams (Erlang B) | 803, 1,489, 1,046 | | | |
| `credit_only` | 30,247, 34,013, 14,226 | 0 | 0 | 2.09, 2.39, 0.46 |
| `reports_only` | 0, 0, 0 | 0 | 0 | 0.45, 0.46, 0.45 |
| `product` | 0, 0, 0 | 0 | 0 | 0.45, 0.46, 0.45 |

No refusal in 104,000 requests bounds the rate at about 30 per million (95%, if refusals were independent; they come in
bursts). Two designs beat Erlang B because the rated figure is not a hard limit: 6% more streams only slow each by 6%.
Strict credit pays for stopping at the rated figure, and also refuses 14 to 38 times as much as an ideal pool, because
free streams sit in the grants of workers that do not need them. Part of that is an effect of size: a pool of 200,000
streams with 3% spare refuses nothing.

The product first **missed** the target, with 537 per million. All were `over_fair_share` for the busiest tenant, since
the shedder started at a mean utilization of 0.995. Starting at 1.015 gave 0 on the same seed.

## 130% of the rated streams (`reduced-overload.yaml`: 1,200 rated streams, 80% blind retries)

| | Bad requests, % | Busiest tenant / others, % | Late refusals | Agent rejections | TTFT p99, s |
| --- | --- | --- | --- | --- | --- |
| `credit_only` | 25.8, 29.0, 28.1 | 25-29 / 26-29 | 0 | 0 | 6.7, 6.8, 6.8 |
| `reports_only` | 19.5, 21.1, 20.2 | 60-65 / 12-13 | 0 | 0 | 3.3, 4.4, 5.1 |
| `product` | 19.7, 21.0, 20.0 | 61-64 / 12-13 | 0 | 0 | 3.8, 5.0, 3.9 |

Erlang B gives 23.5% in the steady state; these runs start empty. TTFT counts from the first attempt, so its p99 here is
the delay of retries. Strict credit never reaches the shedder's range, and so is not fair.

I expected optimistic admission to be rejected in overload. It never was: streams last 8 s, so one round trip of stale
reports cannot carry a replica from 1.06 to 1.5. **For streams, credit adds nothing.**

## 130% of the prefill rate

| Scenario | Variant | Bad requests, % | Prefill used | Agent rejections | Late refusals |
| --- | --- | --- | --- | --- | --- |
| `prefill.yaml`: the code trace, seed 1 | `credit_only` | 34.4 | 37% | 0 | 0 |
| | `reports_only` | 23.5 | not computed | 3 | 0 |
| | `product` | 23.5 | 101% | 9 | 0 |
| `large-prompts.yaml`: prompts of up to 1.6 s, seed 2 | `reports_only` | 26.2 | not computed | 386 | **11** |
| | `product` | 25.4 | not computed | 297 | 0 |
| `large-prompts-far.yaml`: 40% of clients have no replica within 160 ms | `credit_only` (2 seeds) | 19.5, 19.4 | 8% | 0 | 0 |
| | `reports_only` | 25.5, 28.7, 28.9 | 83-87% | 369, 438, 396 | **12, 18, 20** |
| | `product` | 22.2, 23.6, 26.1 | 69-71% | 144, 245, 211 | 0, 0, 0 |

One prompt can fill a prefill queue within a round trip, and here `reports_only` breaks `fast_refusal` in every run with
large prompts. Strict credit has the fewest bad requests only because it served no prompt larger than one worker's share
of a replica.

The product broke the promise too. The steps, on the far scenario with seed 1 and the near one with seed 2:

| Change, cumulative | Far: late refusals, late waits | Near: late waits |
| --- | --- | --- |
| Before: a worker with no near link tried any replica without credit | 48, 2 | 1 |
| A request too old to refuse uses the resume slack; a huge prompt is announced to all workers; longest wait 1.3 to 1.2 s | 22, 4 | not run |
| Far without credit only if 75% of links have room; the worker allows for others' reservations; a nearly idle queue takes any prompt | 0, 0 | 2 |
| The longest wait allows for two round trips: 0.97 s | 0, 0 (seed 2: **1**, 0) | 0 |
| 90% of links instead of 75% | 0, 0 on three seeds | 0 |

This costs throughput for far clients with huge prompts: prefill use fell from 80% to 69%. In the near scenario it rose
from 77% to 85%, while refused requests rose from 12% to 24%, as more huge prompts displace many small ones. For prompts
beyond credit the promise is now **likely, not guaranteed**: several rejections in a row still end in a late refusal.
Credit granted on request would close that gap, and was not built.

## The cascade (`cascade.yaml`: 15 of 24 replicas remain for a demand of 22; default policy)

| | Bad requests, % | Busiest tenant / others, % | Engine crashes | Work amplification | Good share of ready rated streams: whole shortage, from 40 s |
| --- | --- | --- | --- | --- | --- |
| `unbounded` | 79.6 | 80 / 80 | **15 of 15** | 1.48 | 0.231 |
| `product`, all attempts alike | 30.5 | 76 / 22 | 0 | 1.000 | 0.926, 0.930 |
| `product`, overdue attempts get 0.25 of the cap (two runs) | 27.9, 27.8 | 73 / 20 | 0 | 1.000 | 0.967, 0.977 and 0.968, 0.979 |
| The same with 0.1 of the cap | 27.7 | 72 / 20 | 0 | 1.000 | 0.973, 0.984 |

Without bounds, every request from 50 s on was bad. That run used 6 generators; two with 2 were invalid, because the
generators fell behind (p99 lag 240 and 25 ms), and showed the same 15 crashes.

The product's engines were full, yet it missed the target of 0.97. About 6% of the streams were retries that had honored
Retry-After and were admitted after their TTFT target. A capped tenant's free stream went to whichever attempt came next.
Now an attempt whose UUIDv7 is older than half the target gets only part of its tenant's cap (`OVERDUE_LIMIT_FACTOR`).
This changes priority within a tenant, so a wrong client clock harms no other. The price is that a heavy tenant's client
that waits as asked is less likely to be served than a new one. Shorter hints were not tried, since they would make every
client a blind one.

The rest of the loss is hang-ups (1%), remaining overdue attempts, and the wave itself, in which replicas under notice
count as ready but take no request that cannot finish. I guessed that workers with more streams would do better. They did
not: with half as many workers, 0.966 at a factor of 0.25 and 0.974 at 0.1.

Two early runs had late refusals with no agent rejection, while the machine was oversubscribed: 17 as workers shed for
their own backlog, and 40 within one half second of the run in the table's second row. No admission rule answers in
200 ms without a CPU.

## Choice

The hybrid. Strict credit misses the utilization target by a factor of 140 or more, and cannot serve large prompts. Load
reports alone match the hybrid for ordinary traffic and are simpler, but break `fast_refusal` with large prompts. Credit for
streams showed no gain in any of these runs; credit for prompt tokens is what the hybrid is kept for.

## Fairness on a small fleet

The [audit](../measurements/independent-check.md) found light tenants refused nearly as often as a heavy one on 3 replicas of 10
streams, behind 6 workers. The first guess was that pressure has no memory. The cause is simpler: 1.06 x 10 streams
rounds down to 10, so a full fleet has a utilization of 1.0, and pressure starts at 1.015. It rose only after workers had
overshot, when no stream was left for anyone. With so few streams, a light tenant is served only if some are kept free.

The options ran in the simulation of `tests/router/test_small_fleet_fairness.py`: 6 real dispatchers, load reports
every 70 ms, a heavy tenant that offers 180 streams and light ones that offer 14. Cells give the light tenants' refused
attempts and the utilization, on seed 1. A *light refusal* is `over_capacity` for a tenant with no stream on the worker.

| Option | 30 streams | 100 streams |
| --- | --- | --- |
| Before | 84%, 1.05 | 28%, 1.02 |
| Each light refusal reserves one more stream, up to 10; full pressure once half of them are taken | 35%, 0.92 | 16%, 0.99 |
| The same, with pressure that falls by at most 0.1 a tick | 22%, 0.89 | 12%, 0.86 |
| Each light refusal adds 0.2 to the pressure, which decays over 33 s | 21%, 0.82 | 2%, 0.64 |
| **Each adds 0.3, which applies only while under 10 streams (or a third) are free** | 28%, 0.90 | 9%, 0.96 |
| The same on seeds 2 and 3 | 29%, 0.89 and 26%, 0.89 | 7%, 0.96 and 9%, 0.96 |

A reservation that grows by single streams is too slow, since each worker sees few light refusals. Memory alone is fair
but leaves a third of the fleet idle. The chosen option has the memory, and a cost of about 10 streams at most. A sole
tenant never triggers it. Counting each tenant's offered attempts was not built.

On real processes, the audit's `overload` case, with the share of attempts refused:

| | Seed | Light, heavy: whole run | Light, heavy: 42 to 60 s, on 30 streams | Open streams, 42 to 60 s |
| --- | --- | --- | --- | --- |
| Before | 1 | 39%, 86% | 60%, 96% | 35.2 |
| | 2 | 41%, 84% | 69%, 96% | 34.0 |
| After | 1 | 10%, 88% | 10%, 98% | 28.7 |
| | 2 | 14%, 86% | 18%, 97% | 29.5 |
| | 1 | 13%, 85% | 5%, 97% | 28.1 |

Both runs before the change passed the check narrowly, because replacements arrived before the end. The first two after
it shared their cores with another cluster and had 1 and 146 refusals over 200 ms; the third ran alone and had none.

Larger fleets did not change. The `overload` scenario was cut to 270 s and run with `--fleet-scale 0.2 --stream-scale
0.05`, so that the wave is a larger part of the shortage than in the whole scenario:

| | Before | After |
| --- | --- | --- |
| `overload`: good share of rated streams | 0.9695 | 0.9700, 0.9692 |
| The same on seed 13, both invalid for lack of CPU | 0.9629 | 0.9656 |
| `cascade.yaml`: good share of rated streams | 0.9658 | 0.9653 |
| `reduced-spare.yaml`: refused of 34,717 | 0 (above) | 0, and 0 in an invalid run |

All five `overload` runs, before and after, violated `smooth_streams` (14% to 77% of streams) and `fast_refusal` (78 to
934 refusals). They had 4 or 8 cores of an oversubscribed machine, and were not repeated on an idle one.

Two limits remain. Every worker allows each tenant one stream, so a fleet needs several times as many streams as
workers. And with under 17 rated streams a replica, only the reservation protects light tenants: on 50 such replicas
with 400 heavy and 150 light requests a second, the simulation refuses 18% of light attempts both before and after.

## Shallow shortages

In [live storms](storms.md#on-one-32-core-machine), the bad share was 1.6 to 3.3 times the shortfall of usable capacity, against a target of 1.3.
There were two guesses: shedding starts too early, and overdue retries displace requests that could be good. A client that honors Retry-After returns
after 1 to 3 s, so its request is usually bad already, and admitting it on a full fleet makes a second one bad.

The runs used the settings of `shallow.yaml` on the base world with the real trace's lengths, on one idle 32-core machine. Variants ran at the same time
on disjoint cores, with the same arrivals. All were valid, refused nothing with room, and had no bad request that had not been refused. The runs at
+25% had 80% blind retries, up to 4. *Good use* is the share of rated streams that requests within the TTFT target used, from 20 s on.
The checker's `shortage_good_utilization` counts the empty start, and is only 0.88 to 0.94 in runs this short. *Light* tenants are all but the busiest 100.

**A quarter of the fleet**, 70 s, 6 cores a variant. Cells list seeds.

| Variant | Bad over shortfall: demand +1% | +5% | +25% | At +25%: good use | Bad share of light tenants |
| --- | --- | --- | --- | --- | --- |
| Before: an overdue attempt gets 0.25 of its tenant's cap | 1.94, 1.97, 2.35 | 1.63, 1.46 | 1.06 | 0.976 | 0.04% |
| Shedding starts at 0.975 of the target, not 0.96 | 2.22, 2.13, 2.36 | 1.85, 1.65 | 1.08 | 0.968 | 0.21% |
| Under any pressure, an overdue attempt gets full pressure | 1.80, 1.73, 2.02 | 1.39, 1.25 | 1.03 | 0.987 | 0.03% |
| **The same, and also whenever the fleet is above its rated streams** | 1.52, 1.55, 1.55 | 1.27, 1.21 | 1.03 | 0.987 | 0.03% |
| That, and shedding starts at 0.975 | 1.29, 1.28, 1.32 | 1.19, 1.14 | 1.02 | 0.989 | 0.21% |

- **A later start alone loses.** It widens the range without pressure, in which overdue retries were admitted: 299 to 653 of them, against 221 to 357.
- **With the new rule a later start gains, and was still rejected.** It refuses 7 times as many light requests in the deep shortage. The likely cause is
  that a replica of 20 rated streams is full at 0.99 of the target, so pressure reaches only 0.6. It was not tried with 400 streams, where a fuller
  fleet is also nearer to late answers.
- **Six cores were too few.** The generators' p99 lag was 8 to 14 ms. Of 30 runs, 7 violated `smooth_streams` and 5 had up to 3 late refusals, spread
  over all five variants. So the promises were checked again with more cores.

**Half of the fleet**, 80 s, 16 cores a variant, fresh seeds 4 and 5. All 12 runs held every promise, and light tenants' bad share was under 0.005%.

| Demand | Bad over shortfall: before | After | Good use: before | After | Overdue attempts served: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| +1% | 1.71, 2.27 | **1.39, 1.84** | 0.974, 0.978 | 0.981, 0.983 | 337, 239 | 19, 14 |
| +5% | 1.21, 1.29 | 1.08, 1.16 | 0.973, 0.974 | 0.980, 0.981 | 392, 391 | 95, 79 |
| +25% | 1.03, 1.03 | 1.01, 1.02 | 0.985, 0.984 | 0.990, 0.985 | 455, 428 | 278, 285 |

The rule replaces `OVERDUE_LIMIT_FACTOR`. **At +1% the target is still missed**, and neither the storms nor the full fleet were run again. It has two costs:

- Requests that never complete, even late, rose by 4% to 14% at +1%, and changed by under 4% in deeper shortages.
- On a fleet above its rated streams, a client whose clock is slow by over half the TTFT target keeps only one stream per worker and tenant.
  While keys compete, such attempts of a key above its equal share are nearly all refused, at any pressure.
  Before, it kept a quarter of the cap. A key below its equal share is not affected.
