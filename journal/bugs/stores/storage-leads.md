# The leads of the storage tester

An independent model tester listed these without trying them.

| Lead | Result |
| --- | --- |
| A live backup that copies `wal/` before `snap/` | A bug: [procedures-10](procedures-10-live-backup.md). |
| A restarted router is served before another presents its checkpoint | A bug: [known-6](../ledger/known-6-undetected-rollback.md). |
| `--discard-log` runs only on the old shard | A bug: [procedures-7](../ledger/procedures-7-added-shard.md). |
| A leader that a member's configuration no longer lists | Reproduced when two of five members leave the list but keep running, against the runbook. The store serves, and the restarted member waits; its `/readyz` now says to stop them. With them stopped, the change works. |
| etcd 3.4, and a member's full disk | Bugs: [procedures-3](procedures-3-etcd-upgrade.md), [procedures-6](procedures-6-full-member-disk.md). |

## A crash while a member prepares to join

Found by reading. A member whose history `recover-store --source` had abandoned erased that fact before its new log
existed, but kept the old log. After a crash it refused to join. It now deletes an abandoned log first.
`test_member_that_crashes_after_preparing_to_learn_can_join_again[True]` in `tests/store/test_member_disk.py` fails without that.
