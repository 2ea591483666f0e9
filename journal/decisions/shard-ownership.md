# Which shard owns an ID after a loss, a restore or a recovery?

## Problem

[Adding shards](adding-ledger-shards.md) held under kills and partitions, because only a seal moved an ID. But independent model testers found five ways to complete a UUIDv7 twice once a second shard was listed
and a store was lost (shards-1, -2, -5, -6 and -10). Each time, the length of `ledger.shards` stood in for what the logs said, or a recovery moved IDs without a seal.
The first design had a special case for each loss that I had thought of: a lost seal, an empty child, a discard beside an added shard.

## Options

| Option | Verdict |
| --- | --- |
| One more special case for each find | The tester's suggestions would have fixed the five. On 0.4.0, the enumeration below breaks a safety promise in 874 sequences. |
| The layout in the control store | That store can be lost or restored too, and every start of a ledger would need it. |
| Every recovery changes all shards to the listed count, and fences them | Simple and safe. But one lost shard then refuses every UUIDv7 for 60 s, moves IDs to servers that may not run, and forgets an intact parent's other IDs. |
| Servers compare their logs at an interval | It notices a second owner within seconds. But it keeps opening a SQLite file that the runbook wants closed during a restore, and is no guard for the time between two checks. |
| The heads are the layout. A server compares them before it appends, and a recovery plans from all of them. | Chosen. |

## The design

- A head that follows a batch says which IDs its log owns. Nothing else does: not an empty store, not a head that only marks one as halted, and not the list.
- A log comes to overlap another only through a recovery, an import, or a restore. So a server checks at its start, at each new epoch, after its import and after its store's restart. An overlap halts it.
- A recovery reads every store and plans without I/O. It halts each affected shard, plans again, and then recovers them from the lowest index up. So each fence is dated after every earlier owner has stopped, and an interrupted command leaves halted shards.
- The control store's record of a shard now has the log's count. It stands in for a store that is unreachable, empty or halted.

**Obsolete logs.** Two overlapping heads do not show which is right. But halting a healthy shard because a removed one was listed again would punish a small mistake.
So a recovery that has read every store records an epoch, and a child's log from before that epoch is obsolete. My first value was the time of the recovery.
Two recoveries that run at once could then make a live child obsolete, so it is one more than the latest epoch that the command has seen.

**A new service** is the one case in which the list must decide. Shard 0 starts first, after it has seen every other store empty. A router uses a shard without IDs only after all others have answered.

## The enumeration

`tests/ledger/test_operator_sequences.py` runs the real servers, the routers' client, the agents' backups and both commands in virtual time. Stores and links are simulated. After each step it sends new IDs and replays all earlier ones,
also through a new router that cannot reach shard 0. After the last step, it runs the commands that the processes name, until every listed shard serves.

Its UUIDv7 IDs are dated 59.95 s ahead. They pass a fence at once, so no sequence waits a minute, and they are the first that a misdated fence lets through. A sequence takes 0.15 to 0.3 s of one core.

| Part | Size | On 0.4.0 | Now |
| --- | --- | --- | --- |
| Every pair of 21 steps, from 9 start states | 3,969 sequences, all in CI | A UUIDv7 completed twice in 458, and an ID of an intact shard in 65. Two active shards shared an ID in 351 more. These include shards-1, -2, -4, -5, -6 and -10. | None |
| 12 random steps, with up to four shards, both kinds of store, two servers per shard and interrupted commands | 160 seeds in CI | Not run | None |
| A short retention, with unconfirmed IDs | 2 sequences, and a third of the seeds | shards-3 in both | None |

It found these in my own fix:

- A removed shard's log was listed again, and then shard 0 was lost. No head overlapped, so the old log served without the IDs of the time between. Servers now also use the parent's record, and a recovery without a record fences every possible child.
- The list grew to four while a child of two had yet to copy its last batch. Its recovery took it for lost, and forgot IDs that the parent still held. It now finishes. With the parent's store down, the command refuses.
- A running importer kept reading its old parent after a recovery had given it another, so the resharding never ended.
- An importing shard was restored to its log from before a removal. The halt raised that head's epoch, so the log no longer looked obsolete, and its recovery sealed an intact parent. The epoch now comes from the last batch.
- An importer exited while its parent was halted, and named a recovery that did not help.

Its first version missed shards-4 on 0.4.0. It erased the store before the control store had its first record, and so excused the sequence as a new service.

It has no clock faults, no real etcd or SQLite, and no partition between a router and only some servers of a shard. Other tests have those.

## Costs

- Nothing on the path of a commit. A server's start reads the stores of its possible parents and children twice. If one is down, that delays its first append by the store's timeout, 4 s on etcd.
- A new service with several shards needs every store at its first start, and `reshard-ledger` needs the control store.
- A recovery without the control store's record also fences the shard's possible children, for 60 s.
- When two logs overlap, the child keeps the IDs. An ID that only the parent had can complete again, unless it is a UUIDv7.
- The formats keep version 1. There is one new key per shard, and one more field in the control store's record, and 0.4.0 ignores both.
