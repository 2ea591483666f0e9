# owners-1 to -4: flaws in the first fix of the shard bugs

**Found by.** An independent model tester, who attacked [that fix](../../decisions/shard-ownership.md) on real processes. No release had it.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| owners-1 | A shard was removed by 0.4.0, or while the control store was down, and listed again with its old store. Its advised recovery ended shard 0's server, and 15 to 20 of 40 IDs that were no UUIDv7 completed again. | The server knew from the parent's record that its log was obsolete. The command used only the stored epoch, which such a removal lacks, and sealed the parent. | Both use one rule, with both kinds of evidence. |
| owners-2 | A key file was unreadable for a moment. The shard then gave 504 for good, or its importer exited. 0.4.0 was not affected. | To fix shards-9, I opened other shards' stores for each use. A new etcd client reads the certificate files. | Only SQLite stores are opened for each use. |
| owners-3 | Three shards became one, and then two with an old store. The advised `--discard-log` changed the serving shard 0, and 19 of 40 such IDs completed again. | Any log of another count meant a change of the whole layout. | An obsolete log is replaced by an import, whatever its count. |
| owners-4 | Shard 0 and the control store were restored to before a resharding, while the child's store was cut off. Both shards stayed owners after the cut healed, and 17 of 40 UUIDv7 IDs completed twice. | A check that had relied on the control store was never repeated. | It is repeated until every store has answered. The child also checks again after an outage of its store, before it appends. |

The parent's record is weaker evidence than a recovery that has read every store, because the child may have run meanwhile. So a parent now halts an obsolete log itself,
and a log counts as obsolete only if the parent's watermark covers all of its UUIDv7 IDs. Otherwise the two are in conflict.

**The child polls too.** If the child kept its store, and only the parent and the command were cut off from it, both shards still owned the IDs until that cut healed. The parent's inputs equal those of [shards-7](shards-7-unused-store-blocks-parent.md),
in which it must serve. So a child now reads the control store every 2 s, and repeats its comparison when a parent's record shows a recovery. My first version read the parent's store each time. It passed every test and script, but would have opened a SQLite file during its restore, as in shards-9. Only that result replaces a verification, so a parent that is merely down changes nothing.
`test_child_that_only_its_parent_cannot_reach_is_no_second_owner_after_a_restore` was an expected failure, and passes. Until the child halts, an ID that is no UUIDv7, or one dated almost 60 s ahead, can still complete in both. No tester has attacked this change.

**What remains of owners-4.** A child that cannot reach the control store does not learn of the recovery: `test_child_that_is_cut_off_from_both_restored_stores_is_no_second_owner` is expected to fail. 0.4.0 refused that recovery.
Two fixes are untried. Such a child could stop after 30 s, which would refuse its IDs in any outage of the control store. Or the fix of shards-7 could be undone, which would stop shard 0 after a reboot whenever an unused store is down.

**Why the enumeration missed the first and third.** It excused the IDs of any shard once a log of another count was listed, and never removed a shard without the control store.

**Test.** In `tests/ledger/test_shard_ownership.py`: `test_advised_recovery_of_a_removed_shard_leaves_its_parent_serving`, `test_running_server_creates_no_etcd_client_which_would_read_the_certificate_files`
and `test_child_that_restored_records_hid_halts_once_either_shard_reaches_its_store`. Each fails without its fix.

**Cost.** While a possible parent's or child's store is down, each server tries to read it every 2 s. Every server of an added shard reads the control store every 2 s. After 5 s without its own store, a server of one of several shards first compares the logs.
