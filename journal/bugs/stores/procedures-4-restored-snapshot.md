# procedures-4: a restored etcd snapshot was ignored

**Found by.** An independent model tester.

**Symptom.** After `etcdctl snapshot restore`, the members formed an empty store beside the restored data, and 10 of 10
IDs completed twice.

**Cause.** A directory without `etcd-ID` counted as empty, and the runbook had no steps for backups.

**Fix.** A member refuses a data directory that holds `member/`. `recover-ledger` warns if it finds no log. The runbook
has the steps.

**Test.** `tests/store/test_supervisor.py`, `test_restored_etcd_snapshot_is_not_taken_for_an_empty_disk`.
`tests/store/test_disk_faults.py` follows the runbook's steps under load.

**Costs and limits.** Such a snapshot still cannot be imported.
