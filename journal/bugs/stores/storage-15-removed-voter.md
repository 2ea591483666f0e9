# storage-15: a member that left the configuration stayed a voter

**Found by.** An independent model tester.

**Symptom.** After one of five members was replaced under another name, etcd had six voters, and two failures took it
down.

**Cause.** The leader removed only learners without a name.

**Fix.** It also removes a surplus voter without a name, once the running configured voters are a quorum without it. The
runbook has the steps. They stop the departing member first, because a restarted member takes no invitation from a
leader that its configuration lacks.

**Test.** `tests/store/test_member_faults.py`, `test_member_that_left_the_configuration_stops_counting_as_a_voter`. It
fails at ce442ee.
