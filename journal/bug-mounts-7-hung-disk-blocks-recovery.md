# mounts-7: a stopped member whose disk hangs blocks `recover-store` (open)

**Found by.** An independent model tester.

**Symptom.** The command listed the member as running, and failed without naming it.

**Cause.** Reading the disk has no timeout, and a large database can take minutes.

**Fix.** Only the listing: it now says that the member is reading its disk, and to stop it if that hangs.

**Test.** `tests/store/test_member_recovery.py`, `test_recovery_passes_over_a_member_whose_disk_hangs`, is expected to fail.
