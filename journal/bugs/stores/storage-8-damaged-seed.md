# storage-8: one damaged database kept the store down

**Found by.** An independent model tester.

**Symptom.** The member with a truncated database seeded once a second, and `recover-store` selected it again and exited
with 0.

**Cause.** Selection used only the log's position, which each failed attempt raised.

**Fix.** A member with an unreadable database is no candidate. For any other failure, the member that failed last goes
last. The seed first copies the further entries of the most advanced log, since merely skipping that member would lose a
write whose other disk is stale. `recover-store` waits for a quorum, and fails if its source does not start.

**Test.** `tests/store/test_disk_faults.py`, the truncated and deleted databases, and
`tests/store/test_member_faults.py`, `test_member_whose_etcd_exits_is_passed_over`. They fail at ce442ee.

**Costs and limits.** Supervisors have a new call, `entries`, which those of ce442ee do not answer.
