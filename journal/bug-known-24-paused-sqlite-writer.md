# known-24: a paused SQLite writer blocks the others (open)

**Found by.** The project's own journal and documents.

**Symptom.** A process that is paused inside a transaction blocks the standby, and commits time out.

**Cause.** It holds the file's write lock. Ignoring the lock would corrupt the database when the process continues.

**Fix.** None. A prototype ran back-to-back transactions in a child process with its own session. Of 100 pauses of the
caller alone, none left the lock held; of 100 pauses of both, as a frozen container or cgroup causes, 44 did. So it
fixes only a part, for one more process per store, and was not adopted. [The store client](store-client.md) has the
earlier options. etcd is not affected.

**Test.** `tests/store/test_sqlite.py`, `test_writer_that_stalls_inside_a_transaction_does_not_block_the_others`, is
expected to fail.
