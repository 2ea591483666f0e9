# Shortening CI

`.ci/run` took 39 minutes on 32 cores. About 27 were the 20 timed scenarios, which start whole clusters and score their latency.

## Options

| Option | Result |
| --- | --- |
| One cluster at a time | 27 minutes. A cluster keeps about 2 of the 32 cores busy. |
| Several clusters, unpinned | Tried before, and reverted in b70cce5: one refusal that another test delays by 200 ms fails a run. |
| Six clusters, each pinned to five cores | **Chosen.** 5 minutes. |
| Store data on tmpfs | Not tried. It would remove the wait for `fsync` from the ledger's path, and so loosen the tests. |
| Shorter scenarios | Not tried, for the same reason. |

`--pin-workers` in `tests/conftest.py` sets each pytest worker's affinity, which its cluster inherits. The store tests saturate the disk, so
they finish first. xdist's `load` scheduler gives a worker two consecutive tests at the start, which would put the two longest on one worker.
`loadgroup` deals them out one at a time.

## Runs of the timed stage

On 32 shared cores, in order. Steal time is summed over the cores. The first two runs had 20 tests, and the others 24.

| Commit | Other work on the machine | Duration, s | Steal, s | Result |
| --- | --- | --- | --- | --- |
| 416f506's layout, on cf08931 | Load average up to 24 | 303 | 133 | Passed |
| The same | Load average about 70 | 305 | 469 | 2 failed on token gaps |
| acf91e6 | Load average about 45 | 395 | 292 | 9 failed on token gaps or late refusals, 8 of them invalid; 1 skipped as invalid |
| 7e229d3 | A few cores | 381 | 385 | Passed |
| eb5c5be | About one core | 374 | 66 | Passed |
| bac8a1f | None | 376 | 117 | Passed |
| bac8a1f | None | 379 | 886 | Passed |

A further run at load 70 was stopped unfinished. I guessed that pinning would let the stage run beside other work. It does not: it separates
the clusters from each other, but other programs still use their cores. The stage needs an otherwise idle machine, as the serial one did.

## The other stages

| Stage | Workers | Duration, s | Conditions |
| --- | --- | --- | --- |
| Installation and lint | | 125 | Load average about 90 |
| `make test` | 16, from 12 | 210 | Nearly idle |
| `make test-external` | 6, from 1 | 139 | Load average about 45 |
| `make test-untimed-scenarios` | 12, now 16 | 283 | Load average about 45 |

That run of `make test` had two failures, both races in tests (bac8a1f). Three runs of the 91 new or changed test files that use sockets or processes then passed on 32 workers.

## Whole runs

At 826759a, a clean clone took 1,173 s on an idle machine with 561 s of steal time: installation and lint 128, `make test` 229, external tests 138, untimed scenarios 301 and timed ones 375.
That left no room for new tests. So the linters now run beside `make test`, and the untimed stage starts its longest tests first. They had come last, and one takes 150 s.

At af39b59 it took 1,041 s with 1,642 s of steal time: installation, lint and `make test` 343, external tests 137, untimed scenarios 181 and timed ones 377. **One test failed.**
During the scenario with several hosts, the machine lost 35% of its CPU time. Every promise held and no request was bad, but the generators' p99 lag was 20.4 ms, where a valid run has 20.

The test was wrong to fail for that alone. If late generators are a run's only defect and steal time was at least 10%, the scenario tests now warn that its timing is inconclusive.
Every promise and every other assertion must still hold, and no limit, workload or seed changed. So a starved machine can still fail a test, by breaking a timing promise.

My first version skipped such a run, as the audit's test does. A reviewer rejected it: the skip hid a missing Retry-After, each test's own assertions, and a crash after the report.

At 84e7ed3 it passed in 1,056 s, with 1,579 s of steal time. On another machine, [one test of that commit failed](../bugs/router/haproxy-idle-close.md).
At 4444e10 it passed in 1,050 s, beside other work: installation, lint and `make test` 328, external tests 159, untimed scenarios 185 and timed ones 377.

| Commit | Conditions | Installation, lint and `make test` | External | Untimed | Timed | In all, s |
| --- | --- | --- | --- | --- | --- | --- |
| 2b63c28 | | | | | | 1,163 |
| a4a66d7 | Other work beside its first 8 minutes | 441 | 178 | 204 | 388 | 1,212 |
| 3afe9dd | Other work beside its first 10 minutes, on Intel cores | 328 | 161 | 170 | 369 | 1,029 |

All three passed.
At bdd7954 it passed in 1,003 s on an idle machine: 308, 153, 169 and 371.
