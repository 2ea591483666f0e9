# How are ledger shards added while serving?

## Problem

One shard's store holds about 25,000 IDs/s for an hour. An ID's shard was its digest modulo the configured count. So a change stopped all routers and ledgers, discarded every log,
refused UUIDv7 IDs for 60 s, and let other IDs complete again.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Switch at a UUIDv7 time, and commit other IDs in both layouts for one retention | The first sketch. Two commits per ID need two confirmations and two revocations, and an attempt can win one and lose the other. The old shard is relieved only after an hour. Safety rests on every router knowing the switch. |
| A layout history in the control store | A third store in the path of a decision. A router with a stale copy still has to be refused by the logs. |
| A new shard reads the old log for one retention, without a copy | Its restart depends on another shard's store for an hour, and a second change chains three logs. |
| Any new count, by consistent hashing or a table of ranges | Existing logs are divided by a modulus, so old shards would receive IDs too, and import while they serve. |
| Multiples only: copy, seal the old log, copy the rest | Chosen. A new shard has one parent, and an old shard only loses IDs. |

The log's header already had a shard count. So the seal is an ordinary batch with a larger one, under the same compare-and-set as every grant, and the format stays at version 1.
A server of 0.3.0 that reads it exits with its existing error. No router, clock or command takes part in safety: a log refuses the IDs that it does not own.

The new shard's servers copy, not the command. Otherwise a command that was killed after the seal would leave those IDs without an owner until someone ran it again.

## What the first design missed

These came from going through the failures of each step. Each has a test in `tests/ledger/`.

- **An empty store looks like a new service.** A child whose disk was lost would have served without its IDs. An empty shard now asks shard 0 whether the ledger was ever split.
- **A parent that is restored to before its seal** would own the IDs again. Before a fence or a recovery, it now looks for a finished child.
- **A child that is restored to the middle of its import** would finish it again, and trust the result. It is trusted only if it has seen its parent unsealed.
- **A revocation's key hides its ID,** so each child gets all revocations, and workers repeat their open revocations and confirmations to each child.
- **A commit that moves is unsent at its new shard,** but the parent may have appended it. A release must still revoke it.
- **A retry after a revocation is a second record of one ID,** and both can now be in one batch. The index needed a stable sort.

## Results

`python -m tests.upgrade.reshard`, from a service of 0.3.0 with etcd, at 25 new IDs/s and as many replays, on a busy machine. The command refused the two old routers.

| Change | Faults | Result |
| --- | --- | --- |
| 1 to 2 | None | 4,784 attempts, and none was refused or failed. |
| 2 to 4 | Two stores and two servers killed | 7 `ledger_unavailable`. All 3,710 IDs completed exactly once, and a replay of each was refused. |
| Both, twice more | Servers and a router paused, and the command killed | Each run had 2 `ledger_unavailable`, in the rolling restart of two servers before the command. All 3,921 and 4,221 IDs completed exactly once. |

A change of that size takes about a second, so few faults hit it. The model is what covers every step.

One run at size, on loopback with one etcd member per shard, at a load average of 42 on 32 cores. The parent held 10 million IDs, and 64 workers committed 25,000 IDs/s.
The command took 10.8 s. In the 25 s around it, one commit in 16 was sampled: all were granted, in 74 ms at the median, 388 ms at p99 and 830 ms at most.
Each of the child's servers then had about 640 MB for 5 million IDs, because its index is sized by the rate of the copy.

The seeded model ran 150 seeds with two changes each and 162,171 attempts, without a second completion or a change that did not finish. It finds both variants that skip a step of the seal.
It did not find a child that omits its parent's watermark, which needs a slow clock and a trim together, so that has its own test.

## Costs

- Each of a child's servers reads the parent's whole log once, so that any of them can finish the copy.
- A record has no time of its own, so a copy is kept for a full retention again.
- Servers and routers need a rolling restart first, because they read the shards' addresses only at their start.
