# storage-7: a SQLite ledger on a full disk never trimmed itself

**Found by.** An independent model tester.

**Symptom.** On a 5 MiB disk, requests with IDs got 503 after two retentions and a restart. `--discard-log` claimed to
have deleted the log.

**Cause.** The write-ahead log held more new pages than the database could grow by. No checkpoint finished, so no
deletion had room.

**Fix.** Below 64 MiB of free space, each write is checkpointed, and `max_page_count` leaves 2 MiB to the write-ahead
log. The first write that does not fit shrinks the change log to 64 KiB. The ledger splits a deletion that does not fit.

**Test.** `tests/ledger/test_full_disk.py`, also on a real tmpfs. It fails at ce442ee.

**Costs and limits.** One `statvfs` per write, and a checkpoint on a nearly full disk. If another program takes all the
space at once, an operator must free some. With the fix, the original script's 51,082 IDs no longer filled its disk,
which it reports as a harness error. A copy with a 3 MiB disk and a retention of 150 s filled it with 24,373 IDs, and the
ledger resumed by itself 89 s later.
