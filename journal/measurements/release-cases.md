# The regression scripts, the audit and the soak before 0.4.0

## Problem

None of the three had run whole since 0.3.0. The regression scripts are the reproductions that independent testers wrote for their finds.
They run unchanged processes, and are not in this repository. At 0.3.0, 129 of their 131 cases passed.

## First pass

The 131 cases, the soak, the field scripts and the random faults ran on a4a66d73. The audit, the repetitions under less load, the last run of contracts-2 and the multi-region runs had 1bc333f4,
or a later commit where one is named. All shared 12 cores with other work, at a load average of 13 to 130. Steal time was under 0.1%.

**No run had a lost or wrong answer, and none showed a regression of the product.**

### The 131 cases

111 passed unchanged. That includes the scripts of apis-4 and known-5, which failed at 0.3.0. Both remain known issues in narrower forms. The other 20:

| Cases | First result | Cause | Second run |
| --- | --- | --- | --- |
| contracts-1 (both), -2 (both), -3, -7, -9, -10, -11, -12 | No replica became ready | The EC2 stub predates slot credentials, the listing of tags and `DescribeSpotPriceHistory`. | Nine pass with a stub that passes the user data's credential to the agent, and answers both calls. |
| Of those, contracts-2 `--internal` | With that stub, `teardown` was not complete after 80 s | On EC2, the record of a launch with an unknown outcome now [closes after 300 s](../../docs/reference/failure-handling.md). No instance was running. | Passes with a timeout of 360 s. **That is less strict than the original.** The command's default is 900 s. |
| clients-1, -5, -11, -13 | HAProxy never answered | The script replaces two example hosts, and `deploy/haproxy.cfg` now has a third as a backup. | Pass without that line. |
| storage-1 | `etcdctl` failed | Stores always use TLS now. | Passes with the local authority's certificate. |
| operations-1 | A new ledger was not ready after 60 s | It upgrades 0.1.0 under traffic, which the changelog no longer supports. [The final pass](#final-pass) found the cause. | Passes from 0.3.0, with 1,220 of 1,220 requests complete. |
| storage-7 | The disk did not fill in 90 s | CPU starvation | Passes unchanged. |
| engines-9 | The script's timeout | CPU starvation of llama.cpp | Passes unchanged in 86 s. |
| apis-2 | Streams moved before the fault | The same | Passes unchanged. |
| apis-3 | Complete after 161 s, but moved once as `stalled` | The same | Passes unchanged: 52 s, and no move. |

The last four failed at a load average of 60 to 110, and were repeated once at 13 to 40.

### Other scripts

- **The eight scripts of the field finds** pass unchanged.
- **Random faults of the control plane** had no violation with four new seeds: 72 faults, 216 launches, and no untracked machine. The script got the certificate for `etcdctl`.
- **regions-1** passes: no ID was refused as completed without an answer. Of 193 `commit_timeout` errors, 186 completed at another router. The other 7 got the retryable
  `request_unconfirmed` in all three retries, while the partition lasted.
- **regions-2** passes: the 59 attempts on a vanished router ended within 12.4 s.

The multi-region scripts run 18 hosts in three geographies, with 45 requests/s and clients without a transport. Their HAProxy file now lists the local routers in both backends,
with the shipped `tcp-ut`, and no backups. Their checker found no violation in any run. Each figure is from one run, and those of 0.3.0 are its tester's.

| Scenario | Requests | Bad first attempts | At 0.3.0 | Never completed in 6 attempts | At 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| One link between two geographies fails for 100 s | 7,621 | 0 | 1,195 | 0 | 916 |
| A region is lost | 8,835 | 516 refused, 84 cut | 651 | 110 | 140 |
| A cloud is lost | 8,882 | 1,374 refused, 142 cut | 1,260 | 427 | 457 |
| A geography is cut off for 330 s | 19,723 | 5,300 `ledger_unavailable`, 154 `commit_timeout` | 5,535 | 5,026 | 5,015 |
| A router loses power, and another is killed (7365c225) | 6,281 | 211 cut | 235 | 4 `request_unconfirmed` | 3 |
| Every process restarts in turn (b0bec7f9) | 15,544 | 3 refused, before the first restart | 10 | 0 | 0 |
| A rollout in a wave (b0bec7f9) | 11,156 | 60 refused | 254 | 0 | 0 |

No attempt hung. The first launches followed a lost region after 4.6 s, instead of 8.5 to 10.1 s. These runs say nothing about the timing promises, because their client stalled for up to 0.75 s.

The lost cloud looked like a regression, so both versions ran it again at the same time, at a load average of about 70, with client stalls of up to 1.6 s.
0.3.0 then had 1,833 bad first attempts of 8,779, and 487 never completed. b0bec7f9 had 1,327 of 8,741, and 376. So the difference in the table is within the variation between runs.

### The audit

All ten cases passed with seed 1, including their timing checks. They recorded 75,979 attempts.

### The soak

Seed 1. **It is invalid, and exits with 1.** The generators' p99 lag was 29.8 ms, where 20 ms are allowed. Four refusals took over 200 ms, and 2.65% of the streams had a gap over 250 ms.
The checker attributes 6,448 of the 10,494 gaps to the generators. The other promises held, with 1,164 bad requests of 363,360. All 1,515 probed IDs were trimmed, at ages of 30.8 to 46.3 s.

| Largest growth of any process | Limit | First pass |
| --- | --- | --- |
| Router worker, MB | 2 | 0.9 |
| Router supervisor, MB | 2 | 0.4 |
| Replica, MB | 2 | 0.5 |
| Controller, MB | 2 | 1.8 |
| Ledger, MB | 2 | 1.7 |
| Store supervisors, MB | 2 | 0.4 |
| Control store's etcd; ledger store's, MB | 10 | 7.2; 5.4 |
| Control store's database; ledger store's, MB | 1 | 0.6; 0.1 |
| Descriptors, any role | 10 | 5 |

Controllers gained about 0.1 MB of resident memory a minute, as in [earlier soaks](soak.md), while their allocated bytes stayed between 55 and 59 MB without a trend.
The control store's database file grew in steps from 0.6 to 1.4 MB. That was not traced.

## Final pass

The release's code (a615ba0b), with the adapted scripts. The soak had five reserved cores. So did 25 CPU-heavy cases, and afterwards the field and multi-region scripts.
The other 106 cases and the audit shared 12 cores with other work. Steal time was 0%. **No run had a lost or wrong answer.**

- **130 of the 131 cases pass.** operations-7 timed out, as described below. A first start was stopped after two minutes to free its cores. By then three cases had passed, and operations-6 had met the same timeout.
- **The audit** passed all ten cases, with 75,542 attempts.
- **The eight field scripts, regions-1 and regions-2** pass. The failed link caused 0 bad first attempts of 7,545.
- **The soak is valid, and exits with 1**, because 15 refusals took over 200 ms.

### Routers of 0.1.0 beside a new ledger

operations-1, -6 and -7 restart a ledger while routers of 0.1.0 run, which the changelog does not support. Those routers send no wall time, which the ledger reads as 0.
Its `/readyz` then says that the watermark is ahead of the clocks. The scripts probably pass only if they poll it before a router connects.
My first guess, a cold start of 60 s, was wrong: a timeout of 120 s failed too. operations-7 passes if the old router is stopped first, so 0.1.0's stored IDs stay protected.
All three pass from 0.3.0.

### The final soak

Seed 1, with a generator p99 lag of 7 ms. There were 1,115 bad requests of 363,360. All 1,716 probed IDs were trimmed, at ages of 30.9 to 43.1 s.

**`fast_refusal` was violated.** Fifteen 503s took up to 315 ms. The five that the report lists were sent to one router within 0.1 s of the end of its region's 14 s partition.
That router refused with `ledger_unavailable` then, and logged almost nothing for 0.2 s. The checker attributes all 15 to a stall of the generator. The cause was not traced, and the run was not repeated.
Every other promise held.

| Largest growth of any process | Limit | Final pass |
| --- | --- | --- |
| Router worker, MB | 2 | 1.5 |
| Router supervisor, MB | 2 | 0.6 |
| Replica, MB | 2 | 0.5 |
| Controller, MB | 2 | 1.8 |
| Ledger, MB | 2 | 0.9 |
| Store supervisors, MB | 2 | 0.3 |
| Control store's etcd; ledger store's, MB | 10 | 6.4; 3.0 |
| Control store's database; ledger store's, MB | 1 | 0.3; 0.0 |
| Descriptors, any role | 10 | 3 |

The controllers' resident memory was still rising at the end of both soaks, so a longer one could miss that limit.
