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
