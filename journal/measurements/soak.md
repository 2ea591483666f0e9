# Flat memory in a soak

## Problem

A 31-minute soak with 59 random faults and a 30 s ID retention must show flat memory, descriptors and store size, and
must trim no ID early. The promises held from the first run, but memory grew.

## Read buffers

In the first soak each worker grew by 1.4 MB a minute. `tracemalloc` and the garbage collector showed nothing, and the
first guess, cycles through closed TLS links, was wrong then. `mallinfo2` showed the arena growing while the bytes in use
stayed flat. Every TLS read allocated 256 KiB and every `recv()` 128 KiB, and small long-lived objects split those
holes. All reads now go into one buffer.

In a second soak, workers grew by 0.3 MB a minute. From the second quarter to the last, the largest ledger went from 98
to 105 MB, controller from 90 to 93 MB, and replica from 39 to 42 MB.

## Closed TLS links

A fault every 8 s and no kills made that visible in three minutes. A thread in each process logged `mallinfo2`, the
collector's counters and object counts by type. Every role accumulated `SSLProtocol` objects, and no worker ran a single
collection: its threshold is 50,000 objects, and a closed link is a few dozen objects that hold about 300 KB.

The shared buffer had caused it. For a `BufferedProtocol`, uvloop keeps two bound methods of the protocol after the
connection is lost, which closes a cycle with the link's reference to its transport. A link now drops that reference,
and so does the emulated network's connection.

| Anonymous resident memory, MB | Workers, 140 s | Workers, 380 s | Ledgers, 140 s | Ledgers, 380 s |
| --- | --- | --- | --- | --- |
| Before | 23.9 to 27.1 | not run | 61.1 and 73.8 | not run |
| Cycle removed | 22.3 to 23.1 | 22.8 to 24.1 | 60.2 and 61.2 | 59.5 and 60.3 |
| Cycle removed, and a fixed mmap threshold | 23.0 to 23.7 | 23.4 to 24.1 | 58.8 and 59.4 | 58.6 and 59.2 |

Each row is one run. A search for cycles among the collector's garbage then found none in workers. A failed etcd call
retained its request, up to 1.5 MB, through its traceback; that is fixed, and was not measured by itself. The other
cycles (aiohttp's handlers, an agent's sessions, a controller's ended term) are small and left to the collector. The
controller's tables of former agents and machines grow for 600 s, which is their retention.

### Rejected

- **A fixed `M_MMAP_THRESHOLD` of 256 KiB**, to keep uvloop's read buffer of each TLS link out of the heap. I committed it
  together with the real fix, on theory, and isolated it only afterwards: the table shows almost no gain. It raised the
  router's CPU time for 500 KB prompts 1.5 to 1.6 times, and needed exceptions for that and for HTTPS engines. Removed.
- **A periodic full collection**, not tried. It would pause a loaded worker, and workers have no cycles to collect.

## The check

`report.json` gives the largest process of a role, so a restart can hide a leak. `benchmarks/soak` follows each process
that lived for 600 s, and compares the medians of the second and last quarters of its life. It counts anonymous memory,
so its figures are below the resident sizes in the first sections. The limits were committed before the runs below.

The generators' duplicates arrive within 10 s, which says little about a 30 s retention. So a probe completes one ID per
second, and replays it every 2 s from an age of about 27 s until the ledger has trimmed it: a UUIDv7 is then expired,
and any other ID completes again.

## Results

Both runs used seed 1 and six cores of a busy 32-core machine. Run A (b118451) had the mmap threshold; run B (a43b767)
did not. **Both exit with 1**, because of the figures in bold.

| Largest growth of any process | Limit | A | B |
| --- | --- | --- | --- |
| Router worker, MB | 2 | **2.5** | **2.4** |
| Router supervisor, MB | 2 | 1.0 | 0.4 |
| Replica, MB | 2 | 0.5 | 0.5 |
| Controller, MB | 2 | 0.9 | 1.2 |
| Ledger, MB | 2 | **2.1** | 1.7 |
| Store supervisor, MB | 2 | -0.2 | 0.1 |
| Control store's etcd, MB | 10 | **13.3** | 9.9 |
| Ledger store's etcd, MB | 10 | **12.0** | **12.4** |
| Descriptors, any role | 10 (100 with a worker's clients) | 3 | 2 |
| Database, MB | 1 | 0.0 | 0.1 |
| IDs in the index, of about 6,700 | 1,000 | 30 | 8 |
| Log files of the ledger store, MB | a size of 257 | 73 to 85 | 73 to 85 |

| | A | B |
| --- | --- | --- |
| Promises | all held | all held |
| Bad requests, of 363,360 | 1,151 | 1,128 |
| Probed IDs, all trimmed | 1,699 | 1,618 |
| Of those, refused with 409 at 28 s or later | 1,697 | 1,617 |
| Age when found trimmed | 30.7 to 43.8 s | 30.7 to 41.1 s |

- **The worker** is the same in both runs. It stepped up by 1.9 MB in the minute of its 5 s pause, probably the
  high-water mark of the backlog, and gained at most 0.2 MB in the next four. Workers that lived for the whole run gained
  0.5 to 0.8 MB in 15 minutes, in small steps. Thirty-one minutes do not show whether that ends.
- **A ledger** moves up and down by about 2 MB at faults.
- **The ledger store's etcd** has a constant live heap. In run B, `go_memstats_next_gc_bytes`, which is twice the live
  heap, was 52 to 57 MB from minute 4 on, apart from one sample per member. The member that failed the limit started 16 MB
  below another member and ended level with it: Go had not yet touched all of that heap.
- **The control store's etcd** does grow: that metric went from 44 to 49 MB. It matches twice the 2.4 MB of log entries,
  of which etcd keeps the last 5,100 in memory. The store had committed 423 after 20 minutes, so the bound is about four
  hours away. etcd 3.4 has no flag for the 5,000 in it.
- **The directory** grows with the write-ahead log, by 14 KB/s. etcd 3.4 has no flag for its 64 MB segment size, and
  `--max-wals` is already 2, so the first purge comes after 2.5 hours. `test_write_ahead_log_is_purged_to_three_segments`
  writes 400 MB and finds the bound. Preallocating the first segment would only have hidden the slope.

## A run of 100 minutes

Run C (b2fe3a9, seed 1, eight cores, 196 faults) held every promise, with 8,726 bad requests of 1,176,434. It trimmed all
5,572 probed IDs, at ages of 30.7 to 46.4 s. **It also exits with 1**: a controller grew by 2.5 MB, a ledger by 3.4, and
the two stores' etcd by 16.9 and 11.4. The limits are unchanged, although its quarters are three times as long.

The table gives medians of 400 s, in MB, for the process of each role that lived longest.

| From, s | 400 | 1,200 | 2,000 | 2,800 | 3,600 | 4,400 | 5,200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Worker (the largest of three at the end) | 22.3 | 23.1 | 23.6 | 24.4 | 24.6 | 24.7 | 24.7 |
| Router supervisor | 37.8 | 38.1 | 38.2 | 38.4 | 38.4 | 38.4 | 38.4 |
| Controller | 46.0 | 48.2 | 48.7 | 49.1 | 49.0 | 49.1 | 49.6 |
| Ledger | | | 57.5 | 57.8 | 59.8 | 61.3 | 61.9 |
| Ledger store's etcd | 45.9 | 49.9 | 52.1 | 58.3 | 59.8 | 60.2 | 62.5 |
| Control store's etcd | 41.3 | 50.7 | 53.0 | 60.8 | 63.0 | 67.8 | 70.6 |

- **Workers and supervisors level off**, which runs A and B could not show.
- **Controllers and ledgers rise in steps toward a level that they share.** The two that failed ended at 49.0 and 60.7 MB,
  below their older peers. That suggests high-water marks, and was not traced. No ledger lived for an hour, so its level is
  the least certain.
- **The control store's etcd was still growing**, by 0.3 MB a minute. Its bound is now observed, at a higher write rate:
  with entries of 6 KB, a member grew to 77 MB in the first 6,000, and stayed at 76 to 79 MB for the next 24,000, in two
  runs. With etcd's default `--snapshot-count` it reached 365 MB. That is
  `test_etcd_memory_stops_growing_once_its_retained_entries_are_full`.

## Settling the four limits

Runs A to C failed on a worker, a controller, a ledger and the two stores' etcd. A thread in each process now records the
bytes that are allocated, beside the resident size, which separates three causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| etcd's 5,100 retained entries take hours to fill | With 100 empty writes/s they fill during warm-up. The stores then grew by 1.2 to 4.8 MB. | The soak writes that filler. The limit stays 10 MB. |
| Reference cycles of failed gRPC calls | Each restart of an etcd member left 0.2 to 0.3 MB in a ledger, which a collection freed. No ledger or controller had run a full collection in 24 minutes. | Both collect every 30 s. Workers do not, since it would pause their streams. |
| Free memory after a burst | A ledger's resident size rose by 4.7 MB when its store paused, with no more allocated. A starved worker kept 2.3 MB with its allocated bytes flat. | Every process calls `malloc_trim` every 30 s, which returned most of the first. CPython's own arenas cannot be trimmed, so the check changed. |

**The criterion changed**, until [the next section](#the-original-check-restored). If a Python process exceeds its 2 MB, one lasting step of at most 3 MB is excused. The growth
that counts is still at least that of the allocated bytes, and at least the median slope over the same time. So a leak fails
as before, steady or sudden, and so does continuing fragmentation. My first version had no cap, and a second reading found
that a step of 900 MB would have passed. Judging by allocated bytes alone was rejected: it would have missed the first bug
on this page, and it moves by 256 KiB with each TLS link.

These runs used seed 1 and etcd 3.5.16, on nine cores that other work kept at a machine load of 30 to 190. **All are invalid
as scenarios**: the generators lagged, and `fast_refusal` and `smooth_streams` failed, in F also `explicit_error`. They show memory under harsher bursts
than the soak intends. Every probed ID was kept and then trimmed. Figures are the largest growth in MB by the old criterion,
and in parentheses by the new one where it differs. D was judged by the old one only. F is within every memory limit by the
new criterion, and exceeds two by the old.

| Role, and its limit | D: filler and `malloc_trim` | E: collection too, and the new data plane | F: a smaller prefix index too |
| --- | --- | --- | --- |
| Worker, 2 | **2.1** | 0.5 | **2.2** (1.0) |
| Controller, 2 | 1.2 | **2.4** | 1.1 |
| Ledger, 2 | **3.2** | **2.2** (1.2) | **3.0** (1.8) |
| Replica, 2 | 0.5 | **4.9** | 0.4 |
| Control store's etcd, 10 | 1.2 | 4.8 | 6.2 |
| Ledger store's etcd, 10 | 3.7 | 3.2 | 2.6 |

- **Replicas** in E filled the new prefix index: 6 MB in ten minutes, then level for up to twenty more, at two generations of
  50,000 blocks. The soak now divides that bound by 20, as it shortens the ledger's retention.
- **The controller** in E stepped by 2 MB after its pause, and then held seven more descriptors. That fits seven TLS buffers,
  and was not traced. All three controllers also gained about 0.1 MB a minute, of which the dashboard's hour of history is a part.
- **Ledgers** still gain 0.5 to 1.2 MB of allocated memory at some faults, which no collection frees. An idle ledger under 36
  pauses and store restarts gained 0.5 MB in the first 8 and 0.07 MB in the last 12, outside Python's heap and with 32 threads
  throughout. That suggests per-thread caches that fill. The larger steps under load were not traced.

## The original check, restored

Excusing a step was looser than the check that it replaced, so `check.py` is again that of 8852ef3. Its tests reject 2.01 MB,
steady or sudden. The filler writes and the smaller prefix index remain. Runs G and H had seed 1 and four exclusive cores.
Both are valid, held every promise, and trimmed every probed ID after its retention. F's timeouts did not recur, and were not
traced. **Both exit with 1**, each for one process.

| Largest growth, MB | Limit | G: 95ebf00 | H: one malloc arena too |
| --- | --- | --- | --- |
| Worker | 2 | 1.2 | **2.2** |
| Ledger | 2 | **2.1** | 1.4 |
| Controller | 2 | 1.8 | 1.2 |
| Router supervisor | 2 | 1.0 | 0.6 |
| Replica | 2 | 0.7 | 0.7 |
| Control store's etcd; ledger store's | 10 | 4.2; 2.3 | 6.3; 3.8 |
| Bad requests, of 363,360 | | 1,245 | 1,217 |
| Streams with a gap over 250 ms | 1% | 0.78% | 0.95% |

### The ledger

A ledger meets only a few faults in one soak. `python -m benchmarks.soak.ledger` gives three servers a fault every 6 s and
never kills them. Each row is one run. Allocated memory is that of the first server, and resident memory the range of all
medians of 20 faults, from the second on.

| Variant | Resident, MB | Allocated after 20, 100 and 200 faults |
| --- | --- | --- |
| glibc's defaults | 61.1 to 69.8 | 51.3, 52.9, 53.3 |
| **One arena** | 57.5 to 62.8 | 51.4, 52.7, 53.3; 54.4 after 600 |
| One arena, no thread caches (`glibc.malloc.tcache_count=0`) | 56.7 to 61.7 | 50.8, 51.1, 51.4 |
| The same, without gRPC's channelz | 56.6 to 61.5 | 50.8, 51.1, 51.3 |
| One arena, no thread caches, and no faults for as long | 56.1 to 56.9 | 50.70, 50.75, 50.76 |

- **Fixed: about 6 MB of free memory.** Each of gRPC's 16 threads had its own arena, whose end `malloc_trim` does not release.
  The etcd client now limits its process to one. Its effect on throughput was not measured. Resident memory still alternates
  between two levels 4 MB apart, probably the 1.5 MB warm-up reads between two trims.
- **Bounded: about 1.3 MB of thread caches.**
- **Bounded: about 3 KB per fault**, which had not levelled off after 600. Loops of refused, cancelled and expired gRPC calls, of
  reconnections and of TLS links did not reproduce it. It was [NumPy's buffer cache](../bugs/ledger/known-33-ledger-memory.md).

### The worker

H's worker rose by 1.8 MB at its 5 s pause and stayed there, while its allocated bytes fell. It is the same worker and fault as
in runs A and B. To see whether such steps add up, all six routers were paused for 5 s every 25 s, 15 times. Workers went from
51 or 52 MB resident to between 56 and 59 after six pauses, and ended at 57 to 60. So the steps shrink, as a high-water mark's
would. CPython has no call that releases a partly used arena.

**At a light load, the growth ends.** A run of 317b69d paused all six routers for 5 of every 15 s, 120 times, at 60 requests/s with TLS links. It had two
shared cores and was invalid as a scenario, with both timing promises broken. Anonymous memory of the six workers, in MB:

| Pauses | 0 | 16 | 32 | 64 | 96 | 120 |
| --- | --- | --- | --- | --- | --- | --- |
| Least | 19.3 | 22.9 | 23.2 | 22.4 | 22.5 | 22.4 |
| Most | 19.6 | 24.1 | 24.9 | 23.9 | 24.3 | 24.3 |

The check is unchanged, so it still fails when a worker's first pause falls into the measured interval. In that run the fleet stayed at 8 replicas
and 60% of the requests were bad, probably because the demand estimate ignores the seconds around a pause.

### Rejected: a pause during warm-up

The idea was to pause the routers once just after each start, so that the high-water mark falls into the unmeasured first quarter, with every limit
unchanged. An independent reading found it less strict, and it was never run:

- Memory that is retained once, at a first pause, would pass at any size.
- Events are sorted by time before their index seeds their targets. The added pause changed four of the five router targets, including that of the failing pause.
- The added pauses exempt attempts from the timing promises, and overlap a drawn fault with 309 of 500 seeds.

That reading also limits the table above: it rules out a leak per pause at 60 requests/s, and gives no bound for the soak's 200 requests/s or its longer pauses.

## A run of e2c5e91

Seed 1, on three cores of a crowded machine. **It is invalid**: the generators' p99 lag was 192 ms, and both timing promises broke. Every other promise
held, all 1,443 probed IDs were trimmed after their retention, and every growth was within its limit. The largest, in MB: worker 0.8, controller 1.3,
ledger 1.6, replica 0.7, and etcd 6.2. The load may have raised the workers' high-water marks during warm-up, so this does not show that a paused worker
now stays within 2 MB. The ledger's 3 KB per fault is [a bounded cache](../bugs/ledger/known-33-ledger-memory.md).
