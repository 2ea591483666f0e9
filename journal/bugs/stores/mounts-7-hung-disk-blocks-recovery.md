# mounts-7: a stopped member whose disk hung blocked `recover-store`

**Found by.** An independent model tester.

**Symptom.** The command listed the member as running, and failed without naming it.

**Cause.** It waited for every reachable supervisor to read its disk and record a promise. Neither has a timeout, because a
large database can take minutes.

**Fix.** After 30 s the command continues without such a member, if a majority of the members has intact logs. Otherwise it
names the member, which may only be slow and hold the one copy of a write. The other members' `/readyz` names it too.

**Tests.** In `tests/store/test_member_recovery.py`, `test_recovery_passes_over_a_member_whose_disk_hangs` and
`test_recovery_names_a_slow_member_that_may_hold_the_only_copy_of_a_write`.

**Limit.** The store does not restart unattended without that member (known-23).
