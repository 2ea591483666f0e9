# known-33: a ledger gained about 3 KB per fault

**Found by.** The project's own journal and documents.

**Symptom.** Allocated memory had not levelled off after 600 faults.

**Cause.** NumPy keeps up to 7 freed buffers of each size below 1,024 bytes (`NBUCKETS` and `NCACHE` in its `alloc.c`).
After each fault the backlog makes a batch of a new size, whose arrays fill another bucket. So it was a cache with a limit
of 3.7 MB, outside CPython's heap. Allocated KB of one log, without glibc's thread caches:

| Batches | 20 | 200 | 600 | 2,000 | 6,000 |
| --- | --- | --- | --- | --- | --- |
| Of random sizes from 10 to 1,300 | 5,200 | 5,873 | 6,824 | 8,296 | 8,896 |
| All of size 600 | 5,148 | 5,148 | 5,148 | 5,148 | 5,148 |
| Random, with the cache filled first | 8,911 | 8,944 | 8,929 | 8,927 | 8,922 |

**Result.** It is not a leak, and the product is unchanged. NumPy has no Python interface to empty or disable the cache.

**Tried and not kept.** Filling the cache at a server's start. Over 200 faults of `benchmarks.soak.ledger`, without thread
caches, the three servers then gained 0.3, 0.2 and 0.9 MB; the last had one untraced step of 0.6 MB. But that only hides the
slope, and costs every server 3.7 MB at once.

**Test.** `tests/ledger/test_memory.py` fills the cache, checks its size, and then finds memory flat over batches of 600 sizes.
With an empty cache, those add 2.6 MB.
