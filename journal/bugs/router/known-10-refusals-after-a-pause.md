# Refusals were late just after a router's pause

**Found.** The project's journal recorded it, and an independent model tester reproduced it. After pauses of 3 to 4 s, 21 of 3,481
refusals took up to 1.03 s. After the first fix, stream-faults at full fleet still had 98 late refusals after its pause of 20 s.

## Causes and fixes

1. The accept queue of 1,024 was probably full, since a dropped SYN costs a second. New requests went before the backlog only after
   pauses of over 5 s. The queue now holds 4,096, and the backlog is deferred after any pause of 1 s, newest first.
2. A worker that woke up without links moved all its streams in one iteration of its event loop: once off the closed links, and again
   onto the new ones. The loss or silence of many replicas did the same. Streams now move in batches of 200, and clients are read between.

One worker on its own core, with 3,000 streams, 375 requests/s and 32 links, of whose clients 80% retried at once. These are the slowest
refusals in the first 2 s, by the kernel's timestamps, one run each:

| Pause | Before the batches | With them |
| --- | --- | --- |
| 4.6 s, after which the agents have closed most links | 0.29 s | 0.07 s |
| 6 s | 0.18 s | 0.08 s |

**Tests.** `test_request_after_a_short_pause_goes_before_those_that_waited` in `tests/router/test_partitions.py`, and `tests/router/test_mass_resume.py`.

**Cost.** The oldest requests of a pause wait longest. The last of 3,000 resumes starts about 0.2 s later.

**Not kept.** Deferring in order of arrival: requests sent in the first 20 ms joined the end of the backlog, and 50 of 3,463 took
up to 0.32 s.

## What the clients added

- In the run of stream-faults, the first 13 late refusals (up to 0.37 s) fit cause 2, on a worker that got under half of a core. The others ended in groups, by generator:
  the five slowest (up to 1.45 s) all belong to one of nine, and ended within a millisecond, while the router answered the other eight. The run was invalid for the generators' lag.
  With that router's load on a core of its own, no refusal took over 0.06 s at the router, while the one generator recorded up to 0.94 s.
- The tester's script failed in 5 of 7 runs, with up to 12 of 3,500 refusals late by up to 0.70 s. A packet capture of four of them
  had no refusal more than 0.091 s after its request. The script's client took up to 0.62 s between its SYN and its request, and its garbage
  collections took up to 0.32 s.

## Still open

A pause that outlasts its clients' timeout makes them all retry together. At the rated load, that is 2,400 requests at once, or over 10,000 after
20 s, when the accept queue has overflowed. A worker reads about 5,000 per second, so refusals took up to 1.06 s, for about 3 s.
This is the sudden flood of [known-22](known-9-21-22-worker-without-cpu.md). It has an expected failure in
`tests/router/test_mass_resume.py`.
