# storage-4: one damaged database replaced the intact ones

**Found by.** An independent model tester.

**Symptom.** One bit flipped in the database of the most advanced member. After a restart no member held the record, and
its ID completed twice.

**Cause.** Only the write-ahead log was validated. bbolt's pages and the ledger's batches had no checksums.

**Fix.** Three checks. A stopped member reads its database, and reports digests of its contents at some revisions; a
member that is outvoted does not seed, and another one copies the log entries that it lacks. Before a running leader
invites a member, it compares `HashKV` with the other voters, and stops unless most agree. Each batch carries a CRC in
half of its nonce, which settles a tie between two members and keeps a ledger from applying a damaged batch. A mismatch
does not halt the shard, because a halt would need `--discard-log` although intact copies exist.

**Test.** `tests/store/test_disk_faults.py`, the two tests of damaged databases, and
`test_no_flipped_bit_in_a_batch_grants_its_id_again` in `tests/ledger/test_log.py`. They fail at ce442ee.
`tests/store/test_member_database.py` covers the reader and the vote.

**Costs and limits.** A member reads its whole database at each stop, and the voters hash theirs at each invitation,
which can delay writes. Neither was measured on a large database. The log keeps format version 1. Batches of earlier
releases and the control store have no checksums, so a tie between two such databases needs an operator, and a record
that only one database has applied is not verified.
