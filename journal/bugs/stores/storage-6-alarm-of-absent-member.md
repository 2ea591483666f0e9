# storage-6: an absent member's alarm kept a store full

**Found by.** An independent model tester.

**Symptom.** The store filled and its leader failed. The other databases shrank to 5% of the quota, but writes never
resumed.

**Cause.** Each voter cleared only its own NOSPACE alarm.

**Fix.** The leader also clears the alarms of members that do not report as running. They rejoin with a new database
anyway.

**Test.** `tests/store/test_disk_faults.py`, `test_full_store_resumes_while_the_member_that_raised_the_alarm_is_down`.
It fails at ce442ee. Two drafts passed there, at least one because only the followers had raised alarms.
