# procedures-2: a copy inside the data directory lost a write

**Found by.** An independent model tester.

**Symptom.** With `etcd-ID.bak` beside `etcd-ID`, a restart dropped the last write and deleted the copy.

**Cause.** The seed's entries went into the copy, and etcd started on the original without them.

**Fix.** Only directories named exactly after a member ID are read or deleted, and their log must have that ID.

**Test.** `tests/store/test_member_disk.py`, `test_copy_of_a_members_directory_is_neither_used_nor_deleted`.
