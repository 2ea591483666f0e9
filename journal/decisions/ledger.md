# The request ID ledger

## Problem

Each ID may complete once, across every router, at 25,000 IDs/s, with an hour of memory: 90 million IDs. A request
is bad if its completion marker is about 3 s late, so a failover has to fit inside that too.

## Where the IDs live (prototype measurements)

Three etcd 3.4.23 members on one machine; single runs.

| Option | Result | Verdict |
| --- | --- | --- |
| One etcd key per ID | 15,000 to 36,000 IDs/s and 670 to 950 bytes of memory per ID. Deleting 1.5M keys stalled all commits for 19 to 26 s. At 25,000/s with expiry, 41% of batches failed. | rejected |
| Batches in a compare-and-set log, index in the server | 327,000 IDs/s with 70 ms between members, 40 bytes per ID, deletions stall under 0.1 s. No double winner in 1.18M IDs with three competing servers and 24 faults; 6,000 without the compare. | chosen |
| The same, pipelined under an owner key | p50 83 ms instead of 146 ms, but no recovery path | rejected: commits are off the first-token path |
| NATS JetStream, FoundationDB, PostgreSQL | not measured: reported loss of acknowledged writes; no package; failover needs a consensus store anyway | rejected |

The prototype also showed that an etcd member with a stale disk can roll the log back, and that a cold server then
grants an ID again. Hence workers present their latest head, and a halt is written into the head itself.

## Who is active

An etcd lease was the obvious choice. Its shortest takeover is 1 to 1.7 s, before workers have heard of it, and
a server that is cut from the routers but not from etcd keeps it. Since the compare already makes any number of
writers safe, the workers decide: they resend to a standby, which appends once most of its workers ask. The lease
version was not built. The latest head in each request turned out to do a second job: it tells a standby whether
it must read before it appends.

Longest commit at 25,000 IDs/s, with 230 ms from workers to servers and 150 ms on every other link, where an
undisturbed commit has a p99 of 1.0 to 1.1 s. Single runs on an overloaded machine.

| Version | etcd leader killed / paused | Server paused | First append after the fault |
| --- | --- | --- | --- |
| Leave a stalled server at once; 32,768 IDs per batch | 4.0 / 3.8 s | 5.0 s | |
| Wait 0.4 s for a healthy standby; 65,536 per batch; read after a failed append | 5.0 / 4.4 s, and 5.1 / 4.3 s | 3.0 s, and 3.1 s | 1.2 to 2.05 s |
| Plus batches that ramp up from 8,192 | 6.0 / 4.4 s | 3.4 s | three of 0.3 to 1.1 s |
| Instead, warm every member's connection | 4.9 / 3.3 s | 2.6 s | 0.38 to 0.58 s |

My first guess was that servers competed after an etcd election. The second version showed no takeover in its
logs, and was slower there. Timing each append found the cause: the backlog is 1.4 MB, and etcd's HTTP/2 window is
64 KB on a connection that has carried only small calls. Ramping paid the same cost in instalments, plus a commit
for each. Two large reads on each new connection remove it. What remains is etcd's election, which took 1.6 to
3.2 s at that distance; in the 4.9 s run it took 3.2 s.

The first version also gave 87 unexpected verdicts in one run. I did not record their kind. A superseded server
could answer a duplicate's claim from its stale index; claims now wait until the server has the worker's head, and
later runs had none.

## Retention without trusting a clock

Trimming by `wall clock - retention` loses every ID when a clock jumps forward, and puts the watermark in the
future for good. So ages use a log time that each writer advances by its monotonic clock. Two simpler rules fail
on paper. Taking the maximum of the writers' log times lets an idle server with a later one trim a fresh batch.
Counting from a batch's own time is wrong when its writer pauses between building and committing it. The
watermark is the latest trimmed ID's time, not a clock reading.

## The index

The prototype stored 24 bytes per slot in tables of a fixed 22.5M entries, prefaulted by a thread. Now half of the
digest only selects the bucket, each table is sized from the load, and its pages are touched a little with each
insert. At 90M IDs the peak is 37 bytes per ID, including the expiring and the next table.

Standbys poll instead of watching. One range read returns the new batches and the head, which also shows that the
store is alive and has not rolled back, and the log never has two calls in flight.

## CPU

With 20 ms between frames and between appends, 64 workers and 25,000 IDs/s, the active server used 0.39 to 0.64
cores, and over half of the profile was the event loop and send(). At 40 ms between a worker's frames and 50 ms
between appends it used 0.41 to 0.48, and etcd's busiest member went from about 0.3 to 0.2. The machine's load
varied too much to call the first of those a gain. The median claim went from about 30 to 42 ms. With 4 workers
the server used 0.28. The rest of the profile is flat; the largest part is the soft claims' dictionaries, at 16%.

## Reaching 100,000 IDs/s

The benchmark reported 96,400 to 99,500 of 100,000 offered IDs/s in 12 s windows. It counts replies within the window,
so a latency that is higher at the end than at the start lowers the figure. By second, the median commit took 75 ms,
except for four seconds at 290 to 520 ms that began just before the window's end. At that ID count, all three servers
touch the pages of the index's next table, which is eight times larger. A 30 s window includes the recovery.

| Offered IDs/s, 30 s, six cores | Committed | Server cores | Commit p99, s |
| --- | --- | --- | --- |
| 100,000 | 99,929; 99,568; 99,648 | 0.59; 0.89; 0.86 | 0.12; 2.2; 2.0 |
| 110,000 | 109,917; 110,001; 109,971 | 0.89; 0.92; 0.89 | 1.3; 1.5; 1.4 |
| 125,000 | 124,976; 107,169; 115,072 | 0.84; 0.92; 0.95 | 1.1; 5.9; 4.1 |

The machine's load average was 7 to 14 for the middle row, and 22 to 53 for the others. No verdict was wrong. At 125,000
the server fell behind in two runs, so its capacity there was 107,000 to 115,000 IDs/s.

## Verdicts after an outage

The independent check found that 93% of the streams in progress had a long gap when the ledger returned after 7.7 s. A
worker sent every held marker before its next token. Killing all of the ledger's store for 5 s in a 40 s run reproduced
it; a 4.5 s pause of the ledger did not. Verdicts now go out in slices of 3 ms, with pauses of 6 ms.

| Streams per worker | Longest gap at p99, ms, before and after | Streams with a long gap | Bad requests |
| --- | --- | --- | --- |
| About 1,000 | 410, 144 | 5.0%, 0 | 2,277, 2,277 |
| About 1,000 | 260, 136 | 1.7%, 0 | 2,261, 2,540 |
| 3,000 | 441, 186 | 15.3%, 0 | 5,976, 6,557 |

Each row is one pair of runs. The outage itself makes requests bad; the later markers may account for the 10 to 12% more
in two pairs. Four alternating runs of each benchmark showed no cost elsewhere:

| Benchmark | `fcf119b` | `7016884` |
| --- | --- | --- |
| Short completions, µs per request | 633, 651, 646, 641 | 631, 648, 664, 647 |
| Non-streaming | 658, 654, 540, 537 | 623, 533, 512, 510 |
| Kept-alive connection | 343, 346, 313, 311 | 335, 321, 319, 301 |
| New connection | 423, 433, 425, 421 | 421, 418, 410, 386 |
| Ledger, IDs/s | 108,200 to 110,300 | 105,600 to 110,500; the lowest run had steal time |

## The remaining gaps were the load generator's

With those slices, `stream-faults` at `cf2ea7d` still had 762 gaps of 0.25 to 0.30 s when the ledger's store returned. The
suspects were the replay of claims and commits, verdict delivery, reconnects and retries, and the generator.

**The records.** The gaps were on the busiest routers, whose streams usually have a longest gap of 140 ms, so the
routers looked guilty. But generators with equal shares of the same routers had from 0 to 268 each. Every generator
recorded about 1,050 completions back to back, for 207 to 276 ms, with at most 18 ms in pauses over 3 ms. The one that
took 156 µs per completion had no long gap, and the one that took 223 µs had the most. Attempts fell at that moment,
from 3,400 to 1,600 per second, so there was no burst of retries. A generator verified each answer inside the read that
completed it, and the tokens of its other sockets got their timestamps afterwards. Its schedule lag hid this, because
every read also starts due requests, and `stalled_s` was 0, because it counts only iterations over 200 ms.

**The reproduction** is `one-worker.yaml` cut to one region: one pinned worker, 383 requests/s, about 3,000 streams, etcd,
80% blind retries, 3% duplicates, on eight cores. In 85 s, the active server is killed, the next is paused, and then all are
paused for 4.5 s and for 7.3 s. Temporary probes timed the worker's sends per replica link, and its verdict slices.
One generator took all the traffic. Runs alternated, with the same product code:

| Generator | Longest interval between the worker's sends at the returns, ms | Longest recorded gap, ms | Long gaps in 32,100 streams | Bad requests | Generator CPU, s |
| --- | --- | --- | --- | --- | --- |
| Verifies inside the read | 149, 155, 154 | 378, 635, 576 | 3,061, 5,291, 5,346 | 2,927, 3,119, 3,028 | 51.2, 57.2, 57.4 |
| Verifies between polls, 1 ms at a time | 161, 152, 148 | 199, 208, 222 | 0, 0, 0 | 2,860, 2,784, 2,838 | 58.5, 59.6, 58.6 |

Without a fault, that interval was 141 to 146 ms, at a flush interval of 136 ms. So the worker adds at most 18 ms, while it
delivers up to 2,830 verdicts in 0.3 to 0.4 s. The single failovers, which replay 3,000 claims, gave 140 to 152 ms and no long
gap in either version. The old generator's timers were 0.5 to 1.2 s late at the returns, with over 90% of that on the CPU.
The new one used 2 to 14% more CPU time; the worker's also rose by 7% in the pair with 14%. The outages themselves
cause the bad requests. `benchmarks.simulation.generator --streams 2300 --tokens-per-read 3`, alternated, used 60, 51 and
52% of a core before, and 54, 53 and 51% after, with a p99 lag of 3.5 to 4.0 ms in both.

**Controls**, with three generators, and every member of the ledger's store killed for 5 s:

| Variant | Worker's longest interval, ms | Longest recorded gap at the return, ms | Long gaps |
| --- | --- | --- | --- |
| Old generator, which now has a third of the burst | 154, 146, 145 | 157, 159, 151 | 0, 0, 0 |
| New generator | 159, 146, 146 | 160, 153, 147 | 0, 0, 0 |
| New generator, and verdicts without slices | 226, 226, 189 | 228, 228, 190 | 0, 0, 0 |
| New generator, and a worker that sleeps 0.2 s at the return | 345 | 347 | 2,163; `smooth_streams` violated |

The last row shows that the new generator still reports a real stall. The third shows that the slices are worth 43 to
80 ms and stay, though part of the gain in the previous section was probably the old generator's too. One run of the
first scenario without slices had 2,780 bad requests, so they cost at most 3% there.

Not built: more generators, which would only move the threshold, and faster verification, which would do the same.
Failed responses are still verified inside the read, because their retries are due at once, so
a killed router can still inflate the gaps of its generator's other streams. With 3,000 streams, 30% above its rating, one
generator also still records up to 76 ms more than the worker's interval. `stream-faults` itself was not run again.

## A ledger that cannot write

With a full disk or quota, every append failed, but the read that followed each one succeeded and reset the stall timer. The
server stayed `active`, so a request got its whole answer, waited 8 s and failed. Now only an append that extends the head,
by any server, ends the stall. A full store, a halt and a slow clock also tell routers not to wait their 5 s.

**A full store never recovered,** because a trim is part of an append, and etcd refuses every transaction with a put.

| Option | Verdict |
| --- | --- |
| Disarm the alarm for one append | etcd checks the file's size again before each put. |
| A ballast key to delete | It would have to be over a tenth of the quota, 800 MB by default, and no existing store has one. |
| Stop short of the quota | Needs an estimate of etcd's overhead, and does nothing for a store that is already full. |
| Delete expired batches, and signal it by deleting the head or a sentinel key | A late append can restore the signal without the batches. It needs a compare on a key's existence, which the interface lacks. |
| Delete them, and accept any missing prefix | A prefix that was lost in another way would let opaque IDs complete again. |
| **Delete them, and let a reader wait until the missing prefix has expired on its own clock** | Chosen. No new key and no trust. |

The others were rejected on paper. A warm server still has the batches in its
index and notices nothing. A server that starts during the outage waits about as long as the outage had lasted, because log time
does not advance without a process. The deleter keeps the last expired batch, whose header supplies the watermark. 1,000 seeded
interleavings with a store that fills at random gave no double grant and no early trim.

**A clock stepped back by 120 s** refused every current UUIDv7 as too far ahead. A server cannot tell a step from a correction
by itself, and one client's IDs are no evidence, so workers now send their time each second and the server compares its own
with the median. Judging IDs by the routers' clock instead would avoid the outage, but a router that is a day ahead could
then stop trimming for a day. The cost of the choice: if most routers are over 60 s ahead, a correct ledger stops.

## Measurements that the manual no longer lists

`benchmarks.ledger` with 64 clients, three servers and three etcd 3.4.23 members, at a load average of 65 to 200; three runs.

| `--duration-s 12 --ids-per-s` | 25,000 | 100,000 (`--processes 8`) |
| --- | --- | --- |
| Claim p50 / p99, ms | 37 to 43 / 64 to 80 | 51 to 54 / 140 to 241 |
| Commit p50 / p99, ms | 62 to 76 / 105 to 144 | 103 to 113 / 394 to 627 |
| Cores: active server; standby; busiest member | 0.43 to 0.48; 0.09 to 0.11; 0.20 to 0.23 | 0.72 to 0.83; 0.10 to 0.20; 0.21 |

| Longest commit, s, with workers 230 ms away | 65 ms to and between members | 150 ms, one run |
| --- | --- | --- |
| No fault | 0.7 to 1.0 | 1.2 |
| Server killed; paused | 1.1 to 1.4; 1.7 to 2.5 | 1.9; 2.9 |
| Server cut from everything; the routers; the store | 1.8 to 2.0; 1.9 to 2.2; 2.5 to 3.2 | 2.2; 2.4; 3.5 |
| etcd's leader killed; paused | 2.5 to 2.7; 2.5 to 3.1 | 3.8; 3.8 |

At 65 ms a new server loaded 3 million IDs in 9 to 11 s. `benchmarks.ledger_index` with 90 million IDs took 1.05 to 1.21 µs
per lookup, 0.22 to 0.27 µs per insert, and 21 to 28 ms for the longest batch.

## Measurements of 0.4.0

`benchmarks.ledger` ran with 64 clients, three servers and three etcd 3.5.16 members, on 12 shared cores. The load averages are those of all 32.

| `--ids-per-s 110000 --processes 4` | Load | Commit p50 / p99, s | Cores: first active server; busiest other | A restart with 3.1 million IDs, s |
| --- | --- | --- | --- | --- |
| First run | 33 to 81 | No result | | |
| Second | About 20 | 0.12 / 0.81 | 0.86; 0.14 | 3.2 |
| Third | About 20 | 0.12 / 1.00 | 0.66; 0.38 | 2.6 |

The first run ended with a `KeyError`, because the status of the server that had been active had no `id_count`. That means that the status call failed, probably by its timeout of 1 s. The third run's cores suggest a handover to a standby, which was not verified.

| `--ids-per-s 25000 --round-trips-ms 230 65 65 --faults`: longest commit, s | Beginning at a load of 81 | Ending at 22 |
| --- | --- | --- |
| No fault | 4.3 | 0.7 |
| Server killed; paused | 12.2; 4.4 | 1.3; 1.8 |
| Server cut from everything; the routers; the store | 3.3; 2.8; 3.1 | 1.9; 1.9; 2.3 |
| etcd's leader killed; paused | 1.9; 2.4 | 1.7; 2.2 |
| A restart with 3.5 million IDs | 10.2 | 9.1 |

Every first claim and commit was granted, and no duplicate was. In the first of these runs, 23 claims and 30 commits of duplicates got `UNCONFIRMED` instead of `COMPLETED`, of about 35,000 each.

## Negative control

In the seeded interleavings, removing the compare gives double grants. For a cluster, the variant in
`experiments/ledger_without_compare` also stops polling once it has written, because a poll would usually find the
fork and halt. With two writers and half the requests duplicated, 228 of 1,009 requests completed twice. The
product, in the same scenario, had no bad request.
