# known-24: a paused SQLite writer blocks the others (open)

**Found by.** The project's own journal and documents.

**Symptom.** A process that is paused inside a transaction blocks the standby, and commits time out.

**Cause.** It holds the file's write lock.

**Fix.** None. Only its exit releases the lock, and ignoring the lock would corrupt the database when it continues. A
helper process for transactions would be paused with its process group. [The store client](store-client.md) has the
earlier options. etcd is not affected.

**Test.** `tests/store/test_sqlite.py`, `test_writer_that_stalls_inside_a_transaction_does_not_block_the_others`, is
expected to fail.
