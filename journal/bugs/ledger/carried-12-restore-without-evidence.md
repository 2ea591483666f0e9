# carried-12: an ID completes twice after a restore that leaves no evidence

**Found by.** The project's own documents, collected by an independent model tester. It is still open.

A server decides from its inputs: the stores, the surviving processes, the hosts' memory and the clocks. Each remaining case has a twin with the same inputs, in which a new ID must be served.

| Case | Its twin | What could still be done |
| --- | --- | --- |
| Both stores are restored from disk snapshots, and nothing survives. An ID that is no UUIDv7 completes again. | A power loss at the time of the snapshots, and a reboot at the time of the restore. | Refuse such IDs for `retention_s`, or halt, after every reboot of a single host. [That was rejected](../../decisions/cold-start.md). |
| The snapshots include the memory. | A pause of all hosts. | Nothing. |
| Both stores are emptied, and nothing survives. | A new service. | Nothing. |
| A restore while every clock is slow, without a cloud's clock or with `--trust-clocks`, and without the control store's record. | The same restore at the time that the clocks show. | Nothing. |

I looked for an input outside the service. A checkpoint in the clouds' machine tags would outlive every process, but only while a machine exists, and then its agent already has one.
A marker of a clean shutdown separates a snapshot of a running host from a clean stop, but not from a power loss, which would then need an operator.

**What did change.** With several shards, an emptied shard no longer counts as new if another shard's store has been in use, even if the control store is empty too.

**Test.** `test_id_completes_once_after_both_stores_are_restored_from_snapshots` in `tests/ledger/test_site_failures.py`. It passes for a UUIDv7, and is expected to fail for another ID.
