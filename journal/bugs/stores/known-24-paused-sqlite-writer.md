# known-24: a paused SQLite writer blocks the others (open)

**Found by.** The project's own journal and documents.

**Symptom.** A process that is paused inside a transaction blocks the standby, and commits time out.

**Cause.** It holds the file's write lock. Ignoring the lock would corrupt the database when the process continues.

**Fix.** None. A prototype ran back-to-back transactions in a child process with its own session. Of 100 pauses of the
caller alone, none left the lock held; of 100 pauses of both, as a frozen container or cgroup causes, 44 did. So it
fixes only a part, for one more process per store, and was not adopted. [The store client](../../decisions/store-client.md) has the
earlier options. etcd is not affected.

**A second attempt.** Readers are not blocked, so a blocked writer can copy the database and rename the copy over the file. A
commit checks afterwards whether its file was replaced, so the paused process acknowledges nothing. A prototype ran against a real
writer that was stopped inside a commit:

| Paused writer | Runs that lost acknowledged writes |
| --- | --- |
| This release, continued after the rename | 0 of 10 |
| This release, continued during the copy | 10 of 10 |
| ce442ee, continued after the rename | 10 of 10 |

A marker file before the copy could close the second row, but not the third. The replacing process can itself be paused between
removing the old write-ahead log and the rename, which cannot be conditional. The copy also needs as much free space again, and
took 1.2 s for 300 MB. That trades a delay for a loss, so it was not adopted. While the file is shared, only the holder's exit
makes it safe to take its lock: when it continues, it writes at offsets that it has already chosen. Killing it would release
the lock, but fails across users and containers, and would turn every pause of a controller into a crash.

**Test.** `tests/store/test_sqlite.py`, `test_writer_that_stalls_inside_a_transaction_does_not_block_the_others`, is
expected to fail.
