# mounts-1, mounts-2: a volume that was mounted under a running member

**Found by.** An independent model tester.

**Symptom.** Mounted while etcd started, the volume had its log deleted unread. Mounted later, it hid the directory in which
the member went on acknowledging writes, and a rolling restart lost them.

**Cause.** The fix of commits-5 looked at the disk only while etcd was stopped.

**Fix.** The supervisor stops etcd once `data_directory` no longer names the directory that it read, and deletes no log there.

**Test.** `test_logs_of_a_directory_that_was_never_read_are_not_deleted` in `tests/store/test_member_disk.py`, and
`test_running_member_whose_directory_is_replaced_joins_again_on_the_new_one` in `tests/store/test_disk_faults.py`.

**Limit.** Until it has rejoined, such a member has a stale disk. The lock stays on the first directory.

**A regression of this fix**, from another independent model tester's lead. A member whose volume was unmounted read the mount
point as an empty disk. With all volumes detached for 15 s, an empty store formed and served. A member now checks the directory
that it locked at its start. If only that one has logs, the member can join a leader, but no unattended restart counts it.
The test is `test_store_does_not_start_empty_while_a_members_directory_is_detached` in `tests/store/test_member_disk.py`.
A further tester showed the same after a late mount (checkpoints-6), so the member also checks the directory of its last log.
