# The independent check

The product's own checker shares its authors' assumptions. So a model that had written none of the product listed its
promises, wrote a second client and checker (`tests/audit/`, which imports nothing from `spotmesh`), and read the
router, agent, ledger, controller and store supervisor for ways to break them.

```sh
python -m tests.audit    # Ten cases, two clusters at a time, about 10 minutes.
```

## Promises, and how each is checked

| Promise | Check in `tests/audit/checker.py` |
| --- | --- |
| An ID completes at most once, through any failover or old disk | `one_completion`. Every completed ID is sent again after the faults. |
| A complete answer is byte-exact under each label; a cut one is a prefix | `exact_text` |
| Role, finish reason, usage and completion ID are those of an uncut answer | `exact_metadata` |
| The marker, tool calls included, arrives whole, or an error event and no last chunk | `explicit_error` |
| A stopped worker's siblings serve its new connections; comments hide no endless stream | `explicit_error` |
| The ID is echoed, and refusals carry both retry headers | `headers` |
| `request_completed` is not invented | `no_false_conflict` |
| Refusals within 200 ms, no queueing past the TTFT target, gaps under 250 ms | `fast_refusal`, `no_delayed_refusal`, `no_queueing`, `smooth_streams` |
| A half-empty fleet refuses nothing, even beside long prompts | `no_refusal_while_idle`, until a case's first fault |
| The heaviest tenant is shed first | `fair_shedding` |
| A replica's failure is unseen while there is spare capacity | `resumption` |
| Status is `degraded` within 5 s of a missed floor, even without controllers. Hung and unbootable engines do not count. | `degraded_status` |
| The floor moves away from such engines within a load time plus 60 s | `floor_restored` |
| No slot has two machines; records match machines after the faults | `no_double_launch`, `no_untracked` |
| Service returns without an operator | `recovery` |
| No token limit exceeds `limits.max_tokens`, `n_predict` included | Not here: `tests/router/test_api.py` |
| The SDK is exact or raises; routers need no control plane; restarts and key rotation fail no request | `tests/end_to_end/` |

## Method

A raw-socket client sends open-loop load to 3 routers of 2 workers and 10 to 20 replicas: chats and completions, streaming
or not, with tools, reasoning or stop strings; conversations, flex and prompts of up to 150,000 tokens; one ID to every router
at once, blind retries, hang-ups and slow readers. The cases (`cases.py`) use the scenario's events and the audit's own signals, on etcd and on SQLite.

What it cannot show:

- It sees slot records only as counts in `status`, so it checks convergence after the faults, not the 60 s bound at
  every moment. It checks that a missed floor is reported, and how long it lasts only after a case's last fault.
- The sleeping engine does not serve `/v1/messages` or `/v1/responses`.
- A client cannot see its replica, so any replica's fault or any partition exempts an attempt from timing.
- Timing violations fail a case only while the load average is below the core count. In the first run it was 2.1 to
  2.9 times that.

## Findings

The first run recorded 58,283 attempts, with no double completion, wrong text, clean truncation or double launch.
Two more runs rolled back, or emptied, every disk of the ledger's store: the ledger refused all further IDs, as documented.

| Finding | Found by | Resolution |
| --- | --- | --- |
| Replicas that die together fail streams although one is idle. A resume chose links whose close was not yet handled, and used up its 3 attempts. | `test_openai_sdk.py`, killing 5 of 6. Killing one region's 3 or 4 did not show it. | Fixed: such a resume counts as an eighth of an attempt. |
| A draining router closed connections unannounced, and the SDK's next request failed. | `test_router_operations.py`, at the first restart | Fixed: it announces the close, and waits 6 s before closing an idle connection. Five restarts fail no request of the Python SDK; Node's was not tried. |
| A non-streaming request whose commit timed out got a 503 after 8 to 10 s, which is a late refusal. | `ledger-disks`, 6 attempts | Fixed: 504 `commit_timeout`. |
| `n: 100000`, or a list of 50,000 prompts, counted as one stream against the agent's bounds. | Reading; confirmed with `parse_request` | Fixed: at most 16 sequences. Since `f38219a`, llama.cpp's `n_predict` is held to `limits.max_tokens` too. |
| Status said `healthy` while every ledger was down and all requests with IDs were refused. | `ledger-disks` | Fixed: `degraded` while routers refuse over 1% of attempts. |
| A router started during a control store outage took connections that it could not serve: 5 of 12. | A manual probe | A worker listens only once it has the slot records. Read, not probed again. |
| A client over `max_unread_bytes` that then reads nothing for 10 s gets no error event. | A manual probe | Stated in `docs/concepts/guarantees.md`. |
| After 2 of 12 replicas were killed, the policy held 19 for about 30 s against a target of 10. | Both `signals` cases | Open. It costs money and breaks no promise. |

After the fixes (`98b098f`), `ledger-disks` passed with its timing checks in force, as did the two tests that had
failed.

All six cases were repeated at `9139718`, with at most 0.3 load per core, so the timing checks were in force. In
60,754 attempts, none of the four promises was violated. Five cases passed. **`overload` failed
`fair_shedding`:** light tenants were refused 49% of the time and the heavy one 88%, where the check allows half.

| Ready replicas, of 10 streams each, behind 6 workers | Light tenants refused | Heavy tenant refused |
| --- | --- | --- |
| 10 (0 to 30 s) | 8% | 76% |
| 3 (40 to 70 s) | 75% | 96% |

The light tenants' refusals are `over_capacity`. The likely cause, from reading `shedding.py`: with 30 streams in all,
one stream that ends can take the pressure to 0 until the next tick, and the heavy tenant's 440 attempts a second use
the free capacity first. The first run had the same weakness, 63% from 40 to 60 s. It passed because its launches
began at 60 s, when the stockout ended; here they began one backoff later, at 80 s. A second run at `9139718` gave the
same 49% and 88%. [admission.md](../decisions/admission.md#fairness-on-a-small-fleet) has the actual cause and the fix. Of the
six cases, the test suite runs only `signals-etcd`.

One wrong guess: both `signals` cases had gaps of 0.5 to 0.8 s during the router's replacement. They hit all
routers at once, because the audit read `/proc` in its clients' event loop. That now runs in a thread.

## The check of `89b1994`

A second model that had written none of the product read every change to `src/` from `2c2a080` to `89b1994`, ran
`tests/audit` unchanged, and ran scenarios with the product's harness on etcd. It recomputed each scenario from the raw
records with a script that imports nothing from `spotmesh`: completions per ID, endings, refusal times, queue waits and
token gaps (with no exemption for faults), ready replicas, machines per slot and untracked time, and for the three long
runs the bill. Bad requests and those bills equal `report.json`'s.

`tests/audit` passed all six cases, with no timing violation, at `b118451` (60,057 attempts) and at `89b1994` (59,703).
In `overload`, light tenants were refused 12% of the time and the heavy one 85%, both times.

These are all the scenario runs, on one 32-core virtual machine that other work shared. One more, `floor` with seed 2,
was stopped after 30 s to free the machine.

| Scenario | Commit | Bad per million | Cost | `long_gap_share` | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- | --- |
| `floor`, seed 15, streams 0.05, 8 cores | `b118451` | 295,965 | 1.102 | 2.73% | 142 ms | **`smooth_streams` violated** |
| `peak`, streams 0.05, 26 cores | `21fd74d` | 1,959 | 0.412 | 13.54% | 780 ms | **`fast_refusal` and `smooth_streams` violated** |
| `peak`, fleet 0.16, streams 0.05, `pin_cpus`, 26 cores | `89b1994` | 0 | 0.414 | 0 | none | Held |
| Short `stream-faults` | `89b1994` | 89,457 | 0.545 | 0 | 14 ms | Held |
| Short `controller-faults` | `89b1994` | 0 | 0.586 | 0 | none | Held |
| Short `overload` | `89b1994` | 241,395 | 0.352 | 0 | 6 ms | Held |
| Short `floor` | `89b1994` | 262,061 | 0.601 | 0 | 82 ms | Held |

No run had a double completion, wrong text, a clean truncation or a double launch, and no machine lacked its record
for more than 0.5 s, as sampled once a second.

- **`floor`** met its header's target: 82 replicas stayed ready through the first loss, status was `degraded` from 580 to
  967 s, and the fleet was all spot by 1,080 s. It used nearly all of its 8 cores. Of the long gaps, 99% are in the first
  90 s and from 990 to 1,080 s, at up to 12 routers at once, while the hypervisor withheld 0.1 to 0.9 cores.
- **`peak` at full fleet** used about 18 cores. Every bad request is in 510 to 540 s or 690 to 900 s, when the hypervisor
  withheld up to 13 cores. Then 969 refusals took over 200 ms, and 1,554 admitted requests waited over 1.5 s. Some 30 s
  windows with about 2 cores withheld also had over 1% long gaps, and others none.
- Both diagnoses are correlations. Neither run was repeated on this machine, and the smaller `peak` run does not replace
  the failed one.

| Finding | Resolution |
| --- | --- |
| During that slowdown, the demand forecast rose to 617 replicas while the offered load needed about 495, and the fleet grew from 588 to 737 machines. The cause was not traced. | Open. It costs money and breaks no promise. |
| In the smaller `peak` run, the first launch came 5 to 25 s after the first notice in four of six waves; at full fleet, 3 to 5 s in three. | Open. The smaller run had no bad request. |
| By reading: a client that closes its sending side, and then waits 1 s in the accept queue, gets no response. | Intended: it cannot be told from one that has left. |

What this check cannot show:

- The generator compares the text and measures the gaps. The recomputation takes its flags and times as recorded; only
  `tests/audit` reads the bytes independently.
- It has no passing run at full fleet, and none with a worker at its CPU limit by design, so the stream limit was
  reviewed by reading only.
- `protocol/openai.py` changed once more after `89b1994`. That change was read, not run.

## The check of `fcf119b`

A third model that had written none of the product read the changes to `src/` since `89b1994`, ran `tests/audit`
unchanged, and ran four scenarios on etcd with their own seeds. It recomputed those and an earlier `floor` run from the raw
records, as above. Scored and bad requests, generated tokens, bills, slowest refusals and verdicts equal `report.json`'s.

`tests/audit` passed all six cases (62,261 attempts) with no timing violation. In its `overload` case, light tenants were
refused 12% of the time and the heavy one 90%.

These are all the scenario runs. Each had `--stream-scale 0.05` and no pinning, on part of a 32-core virtual machine that
other work shared. Steal is the mean number of those cores that the hypervisor withheld.

| Scenario | Cores | Steal | Bad per million | Cost | `long_gap_share` | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stream-faults` | 24 | 0.55 | 23,630 | 0.393 | 2.56% | 113 ms | **`smooth_streams` violated** |
| `overload` | 24 | 0.16 | 102,320 | 0.643 | 2.02% | 347 ms | **`fast_refusal` and `smooth_streams` violated** |
| `controller-faults` | 24 | 0.20 | 0 | 0.402 | 0.11% | none | Held |
| `peak`, fleet 0.16 | 12 | 0.21 | 0 | 0.414 | 0.09% | none | Held |
| `floor`, seed 3, at `b2fe3a9` | 20 | not recorded | 297,491 | 1.092 | 0 | 114 ms | Held |

No run had a double completion, wrong text, a clean truncation, a refusal without `Retry-After`, an engine crash or a
double launch. Every machine had its record in every sample. The floor was missed only in `floor`, from 581 to 965 s, and
status was `degraded` throughout. In `overload`, good requests used 97.7% of the rated streams, by the report.

| Finding | Resolution |
| --- | --- |
| **The end of a ledger outage stalls the other streams.** In `stream-faults`, the ledger returned after 7.7 s, and about 9,100 held markers went out within a second. 93% of the streams then in progress had a gap over 250 ms, 0.36 s at the median, while steal was 0.1 cores. That is 0.9% of the run's streams, where 1% is allowed. By reading, a worker handles a whole batch of verdicts without sending tokens. Gaps differed by generator too, so part is the generators' own work. | Reduced by `7016884`, not removed: see [its check](#the-check-of-7016884). Without the stall, this run would still have failed, at 1.7%. |
| Half of the long gaps in `stream-faults` are in the first 70 s, while steal was 1.3 to 2.5 cores. | A documented bound. |
| In `overload`, 81% of the long gaps and all 11 late refusals (of 505,418) coincide with bursts of launches: 218 in 4 s, 122 in 2 s and 67 in 2 s. Steal was under 0.1 cores in the last two, and the routers' CPU use fell. The markets fork those replicas on the routers' cores. | Waiting for a CPU, in [later sampled runs](#why-overload-failed-earlier). It held once on 32 cores, and has not passed on 24. |
| In `stream-faults`, 208 of the 244,570 requests due before 200 s were bad, where the target allows 24. All were at the router that was killed at 210 s. | Stated in `docs/scaling.md`. |
| One worker and 64 both use 7.8 µs per token over a whole run, but that includes the time after the last arrival, which weighs more in the shorter run. From 20 to 80 s, at equal load, the mean worker used 0.57 and 0.62 of a core. | The figure at 64 workers is 9% higher while traffic flows. |

The checker's change since `89b1994` adds figures by router and reads the run's own copy of the lengths file. No mask,
limit or verdict changed. The router, agent, ledger, runtime and protocol packages equal those of `8809d77`, which the
router benchmark measured.

What this check cannot show:

- The causes above are correlations. No run was repeated, with pinning or without.
- The recomputation takes the generators' flags and times as recorded, and the relative cost's denominator from the report.
- It has no passing `stream-faults` or `overload` run at full fleet, and no run at full stream scale. The `peak` run
  ended too soon after its last fault to show that records and machines converge.
- For the failover run in `docs/scaling.md`, it had the reports, logs and process samples, but not the clients' histories.
  So the end marker's delays and the replicas per geography were not checked.

## The check of `7016884`

This commit delivers commit verdicts in time slices, and is the only change to `src/` since `fcf119b`. A fourth model
that had written none of the product read it with its callers, and found no way to a double completion, a marker after
an error or a hang-up, an endless stream or a lost callback:

- A verdict is queued only when its commit is removed from the pending ones, so a repeated verdict or the 8 s timeout
  cannot add a second callback.
- Every error, hang-up and shutdown calls `release`, which discards the queued verdict. A drain waits for such streams.
- Each slice delivers at least 32 verdicts, and the next is scheduled even if a callback raises.

The queue lengthens the documented interval between commit and marker: a stream that ends in it has used up its ID.
The 8 s timeout does not cover the queue, and the worker's stream limit does not count it.

The authors started the runs below, once each, on all 32 cores of the same virtual machine, at full fleet with
`--stream-scale 0.05` on etcd. The model recomputed the scenarios from the raw records, as above.

| Scenario | Steal | Bad per million | Cost | `long_gap_share` | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- | --- |
| `stream-faults` | 1.27 | 22,843 | 0.393 | 0.14% | 22 ms | Held |
| `overload`, `pin_cpus` | 0.47 | 105,286 | 0.629 | 1.34% | 370 ms | **`fast_refusal` and `smooth_streams` violated** |

Scored and bad requests, generated tokens, bills, slowest refusals and verdicts equal `report.json`'s. Neither run had a
double completion, wrong text, a clean truncation, a refusal without `Retry-After`, an engine crash, a double launch,
a missed floor or a machine without its record. As before, 208 requests due before 200 s were bad in `stream-faults`,
where the target allows 24, all at the router killed at 210 s.

`tests/audit`, unchanged, passed all six cases (61,943 attempts) with its timing checks in force. Steal was 0.06.

**`overload` fails with `pin_cpus` too,** so unpinned routers are not the whole cause of the earlier failure. It had
11,663 long gaps, and 19 of its 521,955 refusals were late. Good requests used 97.8% of the rated streams, by the report.

- 87% of the long gaps are in streams that span a burst of launches. 71% span 601 to 610 s, when about 190 machines
  were launched and steal was 1.6 to 3.2 cores. 11% span 247 s, with 122 launches in a second and steal of 0.2.
- The late refusals came at five moments, three of them during launches. Each moment's are all at one of the 9
  generators, but at several routers where there is more than one. That suggests stalled generators, which still share
  CPUs with replicas. [A later sampled run](#why-overload-failed-earlier) supports that.

**The stall at the ledger's return is smaller, but not gone.** All 1,020 long gaps of `stream-faults` that no fault
exempts are in streams that began from 495 to 526 s, before the ledger returned at 527.6 s.

| Streams in progress from 527 to 529.5 s | `fcf119b`, 24 cores | `7016884`, 32 cores |
| --- | --- | --- |
| Share with a gap over 250 ms | 93% of 5,577 | 14% of 5,558 |
| Longest gap: median, maximum | 0.36 s, 1.15 s | 0.18 s, 0.33 s |
| Median for the streams in progress 22 s earlier | 0.15 s | 0.10 s |
| Time to deliver 99% of the held markers | 0.9 s | 0.3 s |
| Steal at that time | 0.1 | 1.5 to 2.6 |

The share is 0 to 33% by router and 0 to 43% by generator, so part of what remains may be the generators' own work.

What this check cannot show:

- The core count changed along with the code, so the gain may not be the commit's alone, and the pass here does not
  replace the failure on 24 cores.
- The causes are correlations, and this check has no passing `overload` run.
- No run tested the queue on a worker at its CPU limit, or during a drain. Those cases were only read.
- The recomputation takes the generators' flags and times as recorded, and the relative cost's denominator from the report.

## The final check

A fifth model that had written none of the product ran the other four scenarios once each, at `f957a7f`, whose `src/`
equals that of `7016884`. Each had its own seed, `--stream-scale 0.05`, etcd and the default harness settings, on the same
virtual machine, beside only light sampling and analysis. `peak` and `floor` ran at the same time, on disjoint cores.

| Scenario | Cores | Steal | Bad per million | Cost | Long gaps | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `overload` | 32 | 0.54 | 105,881 | 0.625 | 8 of 869,422 | 76 ms | Held |
| `controller-faults` | 32 | 0.59 | 0 | 0.401 | 17 of 1,121,233 | none | Held |
| `peak`, fleet 0.16 | 12 | 0.35 | 0 | 0.414 | 0 of 300,134 | none | Held |
| `floor` | 20 | 0.80 | 294,816 | 1.258 | 0 of 105,674 | 93 ms | Held |

It recomputed them from the raw records, as above. Scored and bad requests, generated tokens, bills, slowest refusals and
verdicts equal `report.json`'s. The relative cost, with its denominator taken from the arrivals, agrees within 0.002.
In 3.06 million attempts there was no double completion, wrong text, clean truncation, refusal without `Retry-After`
or queue wait over 1.5 s. The timing promises hold without any exemption for faults. No engine crashed, no slot had two
machines, and every machine had its record in every sample.

| Scenario | The header's target |
| --- | --- |
| `overload` | Met. Good requests used 97.7% of the rated streams, or 95.2% without the 0.2 s before each first token. Work amplification was 1.0001, and no survivor was replaced. |
| `controller-faults` | At most 3 launch calls a minute reached a stocked-out offering. The bill, 1,489.51, is 0.3% below that of a run without the faults, but that run was of `b2fe3a9`. |
| `peak` | No bad request, but the cost is above 0.40. That target binds only at full scale. |
| `floor` | 82 replicas stayed ready through the first loss. The floor was missed from 581 to 962 s, within the bound after the stockout's end at 600 s, and status was `degraded` throughout. **The return to spot was incomplete:** 2 of 126 machines were on-demand at the end, while one spot machine never became ready and its successor was loading. |

| Finding | Resolution |
| --- | --- |
| **The policy cancels on-demand machines for spot launches that then fail.** In `overload`, spot probes succeeded at 239 s, and the policy planned over 400 spot launches. It cancelled 187 loading on-demand machines, most 50 s old, obtained 30 spot machines, and launched 104 on-demand again at 246 s. By reading, `_cancel_newest` guards against launches of the same pass, but counts unanswered ones of earlier passes. The run with `pin_cpus` did the same. | Open. It costs money and delays the headroom by about a minute. It breaks no promise, and no request due after 558 s was bad. |
| `floor` cost 1.258, against 1.09 to 1.10 in earlier checks. From about 660 to 960 s it held 160 on-demand and 123 spot machines, for a floor of 80. The cause was not traced. | Open. It costs money and breaks no promise. |

### Why `overload` failed earlier

The authors sampled run-queue waits in [three 260 s runs](full-scale.md), and blamed the two failures on waiting for a CPU.
The model matched those samples with each attempt's own worker and generator.

| | 32 cores, default | 32 cores, `pin_cpus` | 24 cores, start-ups confined |
| --- | --- | --- | --- |
| Share of time waiting: workers, generators | 3%, 2% | 2%, 35% | 18%, 13% |
| Late refusals; those whose excess over 200 ms the wait covers | 0 | 64; 64 | 64; 64 |
| Long gaps in streams that met a wait of 150 ms within 0.2 s | 0 of 102 | 7,276 of 7,560 | 9,173 of 9,600 |
| Share of all streams that met such a wait | 1% | 13% | 13% |

Gaps are counted here without exemptions. No worker ran for over 90% of any sample. **The data supports waiting for a CPU
as the immediate cause of these two failures. It does not show that the product has no part in them:**

- Waiting makes a worker lengthen its flush interval. On 24 cores, the median stream's longest gap was 145 ms, against
  71 ms at the start of a default run, and about half of the long gaps in both failed runs were under 300 ms. No run had
  a shorter `max_flush_interval_s`.
- The burst of launches at 246 s is the policy's own, as found above. It had 16 of the pinned run's 64 late refusals.
- The two original failures were not sampled, and the 24-core run also changed the harness.
- Another run with `pin_cpus`, of the first 120 s and without samples, held. The sampled one had 1.5% long gaps in that
  period, so the sampler's load or variation between runs may have added to its failure.

What this check cannot show:

- One pass on 32 cores does not replace the failures on 24 cores or with `pin_cpus`. No run had full stream scale, real
  networks or `peak` at full fleet, so it says nothing about the headline target.
- `controller-faults` hardly tested a fault during a launch. Only one launch was unresolved when a controller fault began,
  and none went to the region whose API was out. It did have 85 lost replies.
- `peak` ended 56 s after its last fault, too soon for the 60 s bound, although records and machines agreed by then.
- The recomputation takes the generators' flags and times as recorded. `stream-faults` and `tests/audit` were not repeated.

## Reviews of changes to the product's checker

From `2c2a080` to `89b1994`, no promise's check changed. `long_gap_share` is the ratio that `smooth_streams` already used.
`replacement_launch_s` now credits a notice with any unused launch since its wave began. That is fair to a policy that
buys ahead, and `docs/reference/checker.md` describes it as computed. But it is not a reaction time, and the two definitions'
figures cannot be compared. Quote it with its count and its maximum.

| Run | Notices | Old: counted, p99 | New: counted, p99 | Of those, 0 s | Earliest credited launch |
| --- | --- | --- | --- | --- | --- |
| `floor` | 205 | 41, 1.5 s | 41, 1.5 s | 27 | 2 s before its notice |
| `peak`, full fleet | 164 | 49, 54 s | 160, 3.6 s | 150 | 82 s before |
| `peak`, fleet 0.16 | 28 | 25, 24 s | 28, 25 s | 13 | 67 s before |

Commit `3a34375` subtracts a new connection's handshakes, at the scenario's round trip, from the time of a refusal.
It applies only on real networks and only across geographies; runs with emulated delays and the scoring of bad
requests are unchanged. The rule counts from "that attempt's send". If that is the moment the request is written,
the change is as strict, since only the nominal handshake is subtracted and any further delay in connecting still
counts. If it is the start of the attempt, the change is looser by one round trip, or two with TLS. No router could
meet that reading at 230 ms, and the emulated network never charged for the handshake, so the change is accepted.

## The check of `ce32938`

This commit keeps members from seeding ahead of `recover-store`, and is the only change to `src/` since the final check.
A sixth model that had written none of the product read it, and ran the two checks that the final one had left out, once each.

`tests/audit`, unchanged, passed all six cases (61,894 attempts) on 16 cores, while the authors' tests used the other 16.

**`stream-faults` failed.** It ran on all 32 cores, at full fleet with `--stream-scale 0.05` on etcd. The authors' tests were
still running at 37 s of the scenario, and had ended by 97 s.

| Steal | Bad per million | Cost | `long_gap_share` | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- |
| 2.70 | 23,892 | 0.396 | 3.62% | 74 ms | **`fast_refusal` and `smooth_streams` violated** |

Recomputed from the raw records, scored and bad requests, generated tokens, the bill, the slowest refusal and the verdicts equal
`report.json`'s. The recomputation exempts slightly more attempts, so it has 67 late admissions for the report's 68, and
26,670 long gaps for 26,711. In 792,034 attempts there was no double completion, wrong text, clean truncation, refusal
without `Retry-After`, engine crash, double launch, missed floor or machine without its record. Work amplification was 1.005.

| Streams that began at | Long gaps | Circumstances |
| --- | --- | --- |
| 0 to 48 s | 21,921 | The authors' tests, and steal of 5.0 cores, 8.8 at 10 s. All admissions that waited over 1.5 s were sent from 12.5 to 13.7 s. Twelve streams that began from 10 to 21 s ended with an error event; the cause was not traced. |
| 359 to 395 s | 2,206 | Steal of about 4 cores, and the kill of a ledger store member at 380 s. |
| 495 to 525 s | 2,543 | The known stall at the ledger's return, which had 1,020 at `7016884`. |

The last two rows are 0.64% of the run's streams, where 1% is allowed. These causes are correlations, and the run was not
repeated. The header's target was missed too: 343 requests due before 200 s were bad, where it allows 24. Of those, 211 were
at the router killed at 210 s, and 132 were due from 12.5 to 14 s.

**The commit's new code runs only after `recover-store --accept-data-loss`.** Only a stop request sets the hold, and only that
command sends one. No log of these runs has its message. So the commit does not explain this failure, and the earlier runs of
`overload`, `controller-faults`, `floor` and `peak` apply as before. They were not repeated.

By reading, there is no new way to a stale vote or two seeds: the hold only omits a seed, and the rules for promises,
incarnations and invitations are unchanged. The hold is finite and does not block an invitation or the operator's seed.
Both cases of the new test fail with the parent's `src/`, and pass with the commit's.

| Finding | Resolution |
| --- | --- |
| If the command dies between its promises and its seed request, the members seed by themselves from the most advanced log, whatever `--source` named. In a probe, they did so after 5.6 s. | Open. Before the commit they did so at once. |
| By reading, the hold is 100 passes of 50 ms plus a round trip, so about 28 s at 230 ms. It counts down only while the member would seed, so after an aborted command it can delay a later unattended recovery, once. | Open. It breaks no safety promise. |
| By reading, the command ignores a failed stop request. If that request is lost and the promises arrive, the old race remains. | Open. Not reproduced. |

The authors' own tests had overlapped that `stream-faults` run, so they ran it once more on the idle machine. Every promise
held by its report, with 0.47% long gaps and a slowest refusal of 28 ms. No independent model recomputed that run.

## The check of `cf2ea7d`

A seventh model that had written none of the product read every change to `src/` from `bf14cd1` to `cf2ea7d`, and ran
`tests/audit` and the five scenarios. `tests/audit`, unchanged, passed all six cases (61,313 attempts).

These are all the scenario runs. Each had its own seed, `--stream-scale 0.05`, etcd and the default harness settings, on the
same virtual machine. `peak` and `floor` ran at the same time, on disjoint cores.

| Scenario | Cores | Steal | Bad per million | Cost | Long gaps | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `overload` | 24 | 0.03 | 100,388 | 0.620 | 0.44% | 217 ms | **`fast_refusal` violated** |
| `overload`, after that failure | 32 | 1.30 | 103,657 | 0.622 | 0 | 41 ms | Held |
| `stream-faults` | 32 | 0.20 | 22,630 | 0.396 | 0.10% | 43 ms | Held |
| `controller-faults` | 32 | 0.21 | 0 | 0.402 | 0 | none | Held |
| `peak`, fleet 0.16 | 12 | 0.14 | 0 | 0.414 | 0 | none | Held |
| `floor` | 20 | 0.31 | 294,939 | 1.245 | 0 | 89 ms | Held |

Recomputed from the raw records, scored and bad requests, generated tokens, bills, slowest refusals and verdicts equal
`report.json`'s. No run had a double completion, wrong text, a clean truncation, a refusal without `Retry-After`, an engine
crash, a double launch or a machine without its record. The floor was missed only in `floor`, from 581 to 961 s, within its
bound, and status was `degraded` throughout. That fleet was all spot again by 1,057 s.

| Finding | Resolution |
| --- | --- |
| **`overload` still fails on 24 cores.** Two of 495,660 refusals took 209 and 217 ms, at one router at 190.3 s, in a second with 102 launches. All but 5 of its 3,862 long gaps are in streams that began in the 30 s before the bursts of launches at 190 and 603 s. | Open. At `fcf119b` it had 11 late refusals and 2.02% long gaps, with more steal. |
| At `d8331b7`, one unanswered launch made the baselines retire ready replicas instead of loading ones. In a probe with a demand of 24, `spothedge` retired 14 of 26, and `even-spread` all. `risk` was unaffected. | Fixed by `de34bd0`. The probe retires no more ready replicas than at `bf14cd1`. |
| By reading, the `original` marker was never deleted, so a first disk that later lost its log counted as intact. | Fixed by `86f8646`. |
| By reading, a wait for a CPU could select the longest flush interval, and so lower the stream limit. | Fixed by `674876d`. |
| In `stream-faults`, 213 requests due before 200 s were bad, where the target allows 24. All were at the router killed at 210 s. | As before. |

By reading, there is no new way to lose an acknowledged write. Disks and supervisors of the earlier version work with this one:
only a disk from an interrupted first start now needs the operator. The changed tests are as strict as before.

| Earlier open finding | Now |
| --- | --- |
| On-demand machines are cancelled for spot launches that then fail | Reduced by `36dcafe`, with almost no saving: `overload` cost 0.620 and 0.622, against 0.625. Over the whole run, 79 and 152 loading on-demand machines were cancelled, against 227, after 5,258 and 17,722 machine-seconds, against 12,045. On 32 cores, 125 went from 279 to 290 s, and the on-demand fleet then grew again by 36. That was not traced. |
| An interrupted `recover-store` lets the members seed by themselves | Resolved by `df3e6e9`, by reading, once all supervisors are upgraded. |
| `recover-store` ignores a failed stop request | Resolved by `df3e6e9`, by reading. |
| The hold after an aborted `recover-store` can delay a later recovery | Open. |
| `floor` overspends | Open: 163 on-demand and 123 spot machines. [The authors traced it](../decisions/risk-policy.md#overspending-after-a-total-stockout). |
| The stall at the ledger's return | 762 of the 763 long gaps of `stream-faults`, at most 0.30 s. Resolved by `00eee6f`, a change to the generator: see [the next check](#the-check-of-170c4df). |

What this check cannot show:

- The pass on 32 cores does not replace the failure on 24. That failure's cause is a correlation; run-queue waits were not sampled.
- Each configuration ran once, and most had less steal than in earlier checks, so the fewer long gaps may not be the code's gain alone.
- No run had full stream scale, real networks, `peak` at full fleet, a baseline policy, mixed versions or `recover-store`.
- `peak` ended too soon after its last fault for the 60 s bound. The recomputation takes the generators' flags and times as recorded.

## The check of `170c4df`

An eighth model that had written none of the product read every change to `src/` from `1cd50a2` to `170c4df`. Each scenario ran
once, with `--stream-scale 0.05` and etcd. `peak` ran beside `floor` and then `tests/audit`, on disjoint cores.
**`controller-faults` was not run**, for lack of time. Figures in parentheses are those of `cf2ea7d` on as many cores.

| Scenario | Cores | Steal | Bad per million | Cost | Long gaps | Slowest refusal | Promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stream-faults` | 32 | 0.25 | 22,264 (22,630) | 0.394 (0.396) | 0 (0.10%) | 18 ms (43) | Held |
| `overload` | 32 | 0.27 | 101,719 (103,657) | 0.566 (0.622) | 0 (0) | 33 ms (41) | Held |
| `floor` | 20 | 0.48 | 294,368 (294,939) | 1.245 (1.245) | 0 (0) | 89 ms (89) | Held |
| `peak`, fleet 0.16 | 12 | 0.29 | 0 (0) | 0.414 (0.414) | 0 (0) | none | Held |

`tests/audit` passed all six cases (62,139 attempts).

Recomputed from the raw records, scored and bad requests, generated tokens, bills, slowest refusals and verdicts equal
`report.json`'s. No run had a double completion, wrong text, a clean truncation, a refusal without `Retry-After`, an engine
crash, a double launch or a machine without its record. The floor was missed only in `floor`, from 581 to 961 s, within its
bound, and status was `degraded` throughout. In `overload`, good requests used 97.8% of the rated streams (97.7%), and 226
on-demand machines were launched (299).

**`00eee6f`, which defers the generator's verification of answers, is as strict as before.** By reading, every timestamp is
taken before the deferral, every answer is judged by the same code, and a request stays open until it is judged. An unfinished
generator still invalidates the run. In `stream-faults`, the longest gap among 26,795 streams around the ledger's return was
195 ms. That is a corrected measurement and no gain of the product: earlier counts of long gaps include the generator's delay.

| Finding | Resolution |
| --- | --- |
| **`stream-faults` still misses its header's target:** 210 requests due before 200 s were bad, where it allows 24. All were at the router killed at 210 s. | As before. |
| **`floor` still overspends,** with 163 on-demand and 123 spot machines. | Open. |
| By reading, a burst of TLS connections can wait in the accept queue for seconds, which breaks `fast_refusal`. | Open. `docs/concepts/guarantees.md` now states the bound. |
| By reading, the short retry hint was also sent when no worker had room, so an SDK could use both retries within 0.6 s. Refusals for lack of a ledger closed connections too. | Fixed by `5848f25` and `c98ba4f`, by reading. |
| By reading, the demand estimate divides the agents' counts by the controller's `rated_streams`, without a limit. Lowering that value in the controller first would delay the scale-up until the agents restart. | Open. Not reproduced. It breaks no promise. |

What this check cannot show:

- **No scenario exercised the short retry hint:** no retry followed a refusal by 0.1 to 1 s. So these runs show no regression
  from the refusals that close their connection, but do not test them. No run used TLS.
- `overload` was not repeated on 24 cores, where it last failed. Its lower cost is from one run, with less steal than the earlier one.
- No run had full stream scale, real networks or `peak` at full fleet. The recomputation takes the generators' flags and times as recorded.
- `peak` ended too soon after its last fault for the 60 s bound.

## The check of the rewritten data plane

A ninth model that had written none of the product read the router and agent after `8852ef3`. It ran real processes
(`spotmesh init`, `spotmesh market --engine configured`) with the official Python SDKs, against its own scriptable model server, its own
EC2 endpoint, and llama.cpp. For each known fault of `8852ef3` it tried the reported input and others of the same kind. Until the final run the
machine's load was 1 to 5 times its cores, so no timing result counts before that.

No run gave a wrong, repeated or silently truncated answer. Fourteen kinds of request were compared with their uncut answers after an engine's kill, hang
and SIGTERM, an agent's kill and pause, and notices of 0 to 9 s. Every finding was an outage or a needless failure, and came from a variant of a reported input.

| Input | Result | Resolution |
| --- | --- | --- |
| A request kills the agent with its engine | 18 machines in 13 s, none ready | Three before the first token, four in mid-answer |
| A request hangs its engine | 4 of 6 hung | Three and four, likewise |
| An engine answers 503 | 75 attempts per SDK call, and its message lost | Four per request, with the message |
| A healthy stream follows a crashing request | A 502 that may not be retried, for 1 of 18 | None of 72 |
| **After those fixes:** 3 of 6 engines hang, or two machines die during a long prefill | 2 of 16 healthy requests were blamed, and the long prompt too | Blame needs three outages. 1 of 16 still met all three hung replicas and failed. |
| **After those fixes:** two engines have just crashed | A stream alternated between them and failed beside four idle replicas | It avoids every replica that it has left |
| Engines hang while their HTTP layer sends comments | `healthy` for good; streams never ended | `degraded` within 8 s; streams move or end |
| Every event ends in whitespace | Nothing was streamed before the end | Streams, and continues after a kill |
| One request with `n: 16` | 429 for the same tenant beside an empty replica | Served |
| A server buffers a tool call for 8 s, or sends only comments | 6 of 6 other requests got 429, with 4 of 16 streams in use | Served. With comments and no tools, both engines can still count as hung for a second: 1 of 6 got `no_replicas` in 2 of 3 runs. |
| **After the first fix for that:** prefill becomes 8 times slower, at twice its capacity | Queued prompts were taken for silent ones: TTFT of 19 s, and 22 of 200 failed | A prompt leaves the queue only when a later one overtakes it. TTFT is 5 s at first and about 1.5 s after 10 s. |
| Engines hang while they are full of non-streaming requests with `logprobs` | They count as ready; 16 of 16 clients timed out at 60 s | Open, and documented |
| A worker wakes from a 14 s pause | 9 requests got `no_replicas` in 0.25 s, although its sibling had links | None in two later runs |
| Comments 10 or 15 s apart, on a short prompt without tools | The request fails as stalled after four attempts | Open, and documented |
| A heavy key with a new user per request, on 3 replicas of 8 streams | A key that needs 4 streams is served 83%: 70% in the first 15 s, 94% after 45 s | Open |

Limiting what one request can destroy and sparing healthy requests in a correlated outage pull against each other. A limit of two machines failed the second
aim within minutes, so the limit is three.

### The final run

Each case ran once at `e09dcec`, with at most 0.6 load per core, so the timing checks were in force. In 73,214 attempts there was no double completion,
wrong text, label or usage, clean truncation, late refusal or double launch. Eight cases passed. **`ledger-disks` failed `no_queueing`, on one attempt:**
its whole answer was the token ` bba0`, which may begin the stop string `0 stop`. The agent holds such text, so it came with the completion marker,
and that waited 7.35 s for a paused ledger. It waited in no queue, but its client saw nothing for that long. The check is unchanged, and the case was not repeated.
`signals-etcd` and `partitions` also passed at `9699cf4`.

The inputs above were repeated at `e09dcec`, with the results in the last column. Of 336 requests across kills, hangs, pauses and notices, 332 equalled their
uncut answers, and 4 were refused during a reclaim. Seven kinds on llama.cpp, `/v1/messages` and `/v1/responses` among them, were identical after a kill or a pause.

A flex request that is evicted before its client has output gets a 429 at that time, after 0.4 and 1.4 s here. Both overlapped a fault. I had exempted
that error from `fast_refusal`, which was wrong; without the exemption, the same records give the same verdicts.

Run once, on earlier commits: EC2's permanent errors and early terminations, a full ledger store, a ledger's clock 120 s slow, Python 3.14, failing boots,
paused agents, 660 s without a controller, a paused rollout, an answer of 368 s across a rollout, and reasoning, tool calls and schemas on a 3B model.
Not tried: vLLM, client TLS, HAProxy, systemd, and any fleet above 24 replicas. The scripted model server and these inputs are not in the repository.

### Changed tests

| Change | Verdict |
| --- | --- |
| `test_busy_survivors_are_not_replaced` went from 150 streams at speed 0.8 to 100 at 0.9 | **Weaker, and it hid a fault:** healthy survivors at 150 streams and full speed were drained. The policy was fixed, and both assertions hold at 150 streams for speeds 0.9 and 1. Speed 0.8 now counts as slow; its own test requires a ready successor and covered demand before each drain. |
| The soak excuses one step of free memory | **Weaker:** a step of 900 MB passed. It is now capped at 3 MB, which is still looser than before; [soak.md](soak.md) gives both verdicts. |
| The shedding test's least utilization went from 970 streams to 954, and lost its single-key case | Weaker. It is now 1,007, with that case. |
| Removed without a successor: streams that wait for the ledger, an overdue request without a UUID, arbitrary text through the encoder | Restored. |
| `test_resume.py`: constrained answers are now withheld, so the test of splicing covers only sealed ones | As strict, with the tests of withheld and opaque output in `tests/http_engine/test_resume.py`. |
| `test_short_hang_or_partition_replaces_nothing` | Replaced by design: successors are bought. Its replacement still forbids draining or terminating the replicas. |
| The stream limit's and batching's tests | Removed with their code. `test_capacity.py` covers the same surges, stalls and slow machines. |
| The product's checker, and the oracle of `sweep_cuts.py` | Stricter. |

## The check of `b4eb56e`

A model that wrote none of the data path repeated the audit, with a tenth case, `flex-eviction`: standard bursts meet a fleet full of
flex answers, half of them non-streaming, with no fault to exempt a late 429. It first found 86 late refusals, of up to 6 s. `d0e5b3b` fixed them.

In 73,357 attempts there was then no double completion, wrong text, clean truncation, late refusal, queueing or double launch. Six cases
passed. **Four exceeded the limit of `smooth_streams`**, with long gaps in 1.6 to 4.2% of their streams. That is inconclusive: three
clusters shared five cores, at a machine load of 3.9 per core. The [longer flush interval](main-job-timing.md) may contribute.

| Other runs, once each | Commit | Result |
| --- | --- | --- |
| `tests.upgrade` from 8852ef3 | `347c1fb` | Passed: 5,590 IDs completed once each. |
| `overload`, etcd, fleet 0.08, streams 0.05, five cores | `359d959` | Valid. **`fast_refusal` violated** by 4 of 34,666 refusals. All took 254 ms and were sent in one millisecond to three routers, just after the stockout ended, which suggests one stall. Good requests used 96.7% of the rated streams, below the target of 97%. |
| `floor-health`, etcd, fleet 0.25, streams 0.05, five cores | `0c5007a` | Valid, and every promise held. |
| The soak's cluster, with all routers paused 15 times for 5 s, four cores | `b0fa568` | Valid. **`fast_refusal` violated:** 13 of 25,035 refusals took up to 1.6 s, and 11 admitted requests waited too long. The ten printed examples were sent within a second after a pause. Open, and documented. |

`floor`, `controller-faults`, `stream-faults` and `ramp` were not run, for lack of cores.

## The check of `59231b6`

A model that wrote none of the product read every change to `src/` and `tests/` since `eaafafb`, and found no wrong answer and no race.
`tests/audit` ran once, on eight cores, and passed all ten cases in 75,275 attempts. It listed no timing violation either, although the
machine's load of 4.3 to 5.2 per core would have excused one.

These runs had the full fleet and `--stream-scale 0.05`, once each, while other work shared that machine. `overload` had 28 cores, and the
others 24 and `harness.router_niceness=-15`. All were valid. **Three of four broke `smooth_streams`, and one `fast_refusal`.**
The counts are recomputed from `clients/*.bin` by separate code, which exempts only routers' faults. The report's, in parentheses, also exempt replicas'.

| Scenario | Attempts | Long gaps | Late refusals | Violated |
| --- | --- | --- | --- | --- |
| `overload` | 1,389,573 | 3.59% (3.58%) | 0 (0) of 509,929 | **`smooth_streams`** |
| `assistant`, seed 21 | 752,341 | 0.63% (0.57%) | No refusal | None |
| `stream-faults` | 792,641 | 2.39% (2.23%) | 2 (2), up to 219 ms, at the kill of the ledger's store | **`smooth_streams`, `fast_refusal`** |
| `controller-faults` | 1,125,977 | 1.04% (1.04%) | No refusal | **`smooth_streams`** |

No run had a double completion, a flag for wrong text, usage or labels, a clean truncation, a refusal without `Retry-After`, or a broken stream or
a wait past the TTFT target outside its router's fault. The outcome counts equal the reports'. The recomputation takes the generators' flags and times as recorded.

Long gaps came in bursts, also before the first process fault. The cause was not established. On idle machines the [main job](main-job-timing.md#the-final-commit)
has almost none, but its longest gap p99 is about 200 ms, so a stall of 50 ms is enough. `170c4df` had none in `stream-faults` and `overload`, on 32 cores.

| Finding | Evidence | Resolution |
| --- | --- | --- |
| A conversation's turn that is rejected after 60 to 150 ms is sent on even if every queue is full. It was refused in time before, and can now be refused late. | The balancer alone, at both commits | Fixed afterwards, with a unit test. No scenario was repeated. |
| Such a turn may be a flex request, and then goes to a replica without room for flex. That needed 150 ms before. | Likewise | Fixed afterwards, with a unit test. No scenario was repeated. |
| While two keys are active, an overdue attempt of the heavier key is refused at any pressure, even if its tenant has no stream: 1 of 1,000 was admitted at pressure 0.01, and all before. | Admission alone, at both commits | Open. A client with a slow clock is then refused almost entirely. |

| Changed test | Verdict |
| --- | --- |
| `80e884b`: the HAProxy test's pool has no limit | As strict. Assertions and timeouts are unchanged, and the pool can no longer delay the checked requests until after the failover. It passed once. |
| `59231b6`: the lost region's test has `first_token_s` 0.4, not 0.2 | As strict for the mechanism: it fails with no penalty and with half of it. **It no longer shows the example's 0.2 s:** with prefix reuse, overflow replicas over 50 ms away cost more than that, so the stream resumes in the lost region. |
| `6f7df6c`: a tenant with no stream replaces the light tenant | **Not as strict, by design:** an overdue attempt of a tenant with one stream was admitted, and is now refused. The new cases fail if the rule is removed, refuses every overdue attempt or ignores the age. The idle tenant's case covers only a single active key. |

## The check of `8d38adc`

A model that wrote none of the product read `4994078` and `8d38adc`, and found no wrong answer and no race. Each new test fails without its fix, and the
learned retention kept its bounds in 200,000 random hits and misses. **`tests/audit` was not repeated, and none of these runs used `8d38adc`.**

All runs used etcd and `harness.router_niceness=-15` on 32 cores, and were valid. `conversations` had `--fleet-scale 0.1`, and the others the full fleet and
`--stream-scale 0.05`. **Two of eight broke `fast_refusal`, and one of those also `smooth_streams`.** The counts are recomputed as above, with the report's in parentheses.
A long wait is one past the TTFT target, after subtracting the round trip, the request's own prefill and `first_token_s`.

| Scenario | Commit | Other load | Attempts | Long gaps | Late refusals | Long waits | Violated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stream-faults` | `0a69419` | None | 791,728 | 0.15% (0.00%) | 3 (0); see below | 0 (0) | None |
| `overload` | `0a69419` | None | 1,392,883 | 0.01% (0.00%) | 0 (0) of 514,260 | 0 (0) | None |
| `floor`, 16 cores | `0a69419` | `floor-health`, and mostly six simulations | 238,743 | 0.11% (0.07%) | 0 (0) of 132,113 | 0 (0) | None |
| `floor-health`, 16 cores | `0a69419` | `floor`, and the same simulations | 137,605 | 0.31% (0.08%) | No refusal | 0 (0) | None |
| `controller-faults` | `0a69419` | Six simulations until about 114 s, then lint and tests until 400 s | 1,125,977 | 5.06% (5.06%) | No refusal | 825 (824) | **`fast_refusal`, `smooth_streams`** |
| `controller-faults`, same seed | `6d48ab9` | At most three cores | 1,125,975 | 0.01% (0.01%) | No refusal | 0 (0) | None |
| `conversations` | `6d48ab9` | A soak on five other cores, for 630 s | 2,239,525 | 0.05% (0.00%) | 0 (0) of 191,909 | 74 (74) | **`fast_refusal`** |
| `conversations`, same seed, 24 cores | `4994078` | Real engines on the other eight cores | 2,240,558 | 0.05% (0.00%) | 0 (0) of 192,845 | 0 (0) | None |

No run had a double completion, a flag for wrong text, usage or labels, a clean truncation, a refusal without `Retry-After`, a broken stream outside its router's
fault, or a double launch. The outcome counts equal the reports'. `replica_floor` and `no_untracked` were not recomputed. The reports pass both, but `floor`
has 382 excused seconds below the floor, and `floor-health` ends too early to test the second clause of `no_untracked`.

In the failed `controller-faults`, an earlier check found bursts at 48 to 113 s and 141 to 153 s at all routers, lagging generators, and no cause in the product's logs.
That suggests CPU contention. The second run does not prove it, since both the load and the commit differ.
In `stream-faults`, 129 connections failed within 1.3 s of their router's restart, which no promise covers.

| Finding | Evidence | Resolution |
| --- | --- | --- |
| `0a69419` was only a partial fix: its bound was looser than the agent's, and it checked only the best-ranked link. | An earlier review | Addressed by `6d48ab9`, whose review found no wrong answer and no race. |
| With queues 0.3 s longer than reported, `6d48ab9` still allows a second rejection after 200 ms. | That review: 86 of 10,000 random cases, and 1,003 before | Open. |
| One cache hit could double the learned retention, so evicted prompts were admitted as cached. | The first `conversations` run; [the cause](../decisions/routing.md#real-processes) | Fixed by `4994078`. The margin is small: the longest wait was then 1.47 s at the client and 1.34 s in an engine's queue, of 1.5 s. Both runs miss the target, with about 49,000 bad requests per million. |
| `4994078` never predicted a hit if its first evidence was a miss. | An earlier review; reproduced | Fixed by `8d38adc`, with a unit test. |
| Misleading hits still compound: three with no miss between them raise the retention by 37%. After a miss at age 0, it needs 45 hits of 8 kB to return to 8 MB, and needed one before. | The prefix index alone, at `6d48ab9` and `8d38adc` | Open. It affects admission and timing, not text. |
| In `stream-faults`, three refusals took 1.04 to 1.05 s. They were sent 15 to 21 ms after their router's pause ended. | The clients' records. The report exempts them through its clock tolerance of 100 ms. | Open, and documented, as at `b4eb56e`. Without that tolerance they violate `fast_refusal`. |

The authors then ran the unchanged `tests/audit` once on `8d38adc`, with its default seed and five clusters at a time. All ten cases passed.
