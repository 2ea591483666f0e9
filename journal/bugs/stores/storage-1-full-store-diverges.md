# storage-1: a full store diverged after a restart

**Found by.** An independent model tester.

**Symptom.** All members of a store with a NOSPACE alarm restarted. The last to join discarded acknowledged writes, and
a rolling restart spread its database. 44 of 44 IDs completed twice.

**Cause.** Confirmed in etcd 3.5.16's `apply.go`: deactivating the gate's CORRUPT alarm installs a plain applier
although NOSPACE is still listed, while `restoreAlarms` installs a capped one on a member that receives a snapshot.

**Fix.** The leader clears all NOSPACE alarms before and after it opens the gate; etcd raises them again if they apply.
A seed deactivates the gate before it activates it, because of the converse case. Stopped members that reached different
revisions from the same entries count as conflicting (storage-4).

**Test.** `tests/store/test_disk_faults.py`, `test_members_of_a_full_store_apply_the_same_writes_after_a_restart`. It
fails at ce442ee. One draft passed there: it wrote fewer than 100 entries, so the learner replayed the log instead of
receiving a snapshot.
