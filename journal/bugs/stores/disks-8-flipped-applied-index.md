# disks-8: one flipped bit in a member's applied index kept the store down

**Found by.** An independent model tester.

**Symptom.** After a crash of all members, the two intact ones failed forever with "cannot copy the later log entries".

**Cause.** A database that is ahead of its log counts as the disk's position (storage-14), so the seed asked for entries that
never existed.

**Fix.** If that position is beyond every sound log, but the database's revision is one that such a log can reach, the database
counts as damaged and only its log is used. A database with later data still keeps the store down for an operator.

**Test.** `tests/store/test_member_decision.py`, `test_applied_index_beyond_every_log_counts_only_if_the_data_is_newer_too`.

**Costs and limits.** Unapplied entries that are not writes loosen the bound. If one log is cut short and the only other disk
with its last writes is stale, that many of them can be dropped. No disk of their majority is then intact.
