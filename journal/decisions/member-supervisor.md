# The etcd member supervisor

## Problem

Raft assumes that a disk never forgets. `tests/store/test_stale_disk.py` shows what stock etcd 3.4.23 does otherwise:
a write is acknowledged by the leader and one follower, the leader dies, and that follower returns with an old copy of
its disk. It and the lagging third member elect a leader, and the same compare-and-set wins again. In the ledger that is
a double completion. A stale disk looks valid, so no restart may trust its disk.

With a live quorum the remedy is known: remove the member, add it as a learner, promote it. The hard case is a lost
quorum, which that rule makes more likely, since any simultaneous restart of a majority now causes one.

## Options for a lost quorum

| Option | Verdict |
| --- | --- |
| Restart everyone from disk | The double completion above. |
| Wait for a majority, take the most advanced | The stale disk and the lagging member are a majority. The model test finds the loss when this rule is substituted. |
| `--force-new-cluster` on the most advanced | Drops entries above the locally recorded commit index. A follower's record lags, so a test loses an acknowledged write this way. |
| Restart exactly a quorum from disk, including the most advanced | Not built. It needs no database copy, so it is faster for a large store. But a stale disk may hold an old membership, uncommitted changes move the quorum, and it still needs a forced restart when too few disks match. |
| Wait for all; mark the most advanced log as committed; then `--force-new-cluster` | **Chosen.** One mechanism also serves the first start, one member, and manual recovery. |

The cost of the choice is that the outage includes one copy of the database. I did not measure that beyond 20 MB of data.

## Details that the argument needs

- **Generations are in the Raft term.** Generation g starts at term g × 10⁹. My first design labelled each directory
  with a generation, but then a half-copied learner of a new generation outranked a complete older disk, and the label
  could race with the join. With the term, plain (term, index) order is right in every case.
- **Reports go stale.** So the chosen member asks all members to promise the generation, and each accepts only if it has
  stayed stopped since its report. This also excludes two simultaneous seeds.
- **A seed is one disk.** If it served clients, the next stale disk would lose their writes; the model test finds that
  when the gate is removed. The supervisor appends a CORRUPT alarm to the log before etcd starts, and clears it once a
  second member votes. NOSPACE would not do: it allows reads, and the ledger resolves an ambiguous commit by reading.
- **The joiner's ID is written by the supervisor.** etcd's own join asks any peer for it, and a lagging peer can answer
  with the old voter's ID, which would vote from an empty disk. I found this by reasoning and did not reproduce it.
- **The old log stays until the new ID votes**, so a crash during a rejoin removes no copy.

## What went wrong

| Observation | Cause | Fix and result |
| --- | --- | --- |
| Most learners took 6.5 s to be promoted; five members took 10.7 to 29.1 s to recover on loopback | I promoted when the learner answered `Status`. etcd serves nothing until it has applied its own first proposal. When the snapshot already contains that proposal, it waits out a 6.3 s timeout. | Read the learner's position from its log. Invitation to promotion: 0.3 to 0.4 s. Its `/readyz` still lags by 6 s. |
| At 230 ms one learner took 56 s, the others 4 to 5 s. At 70 ms a full recovery stalled commits for 5.9, 9.0, 12.0 and 12.1 s | Before its first snapshot etcd replays the whole log. My explanation, not confirmed: a leader that joined late is unknown to the learner until the replay reaches that point, so it must use single HTTP requests instead of a stream. | `--snapshot-count` 100 instead of 1,000: 6.5, 6.5, 7.8 and 8.1 s at 70 ms, and no slow learner at 230 ms. |
| After a deletion, a NOSPACE alarm cleared in 1 s in one run and 52 s in the next | I defragmented only when etcd reported free space, and it appears to update that figure only when it writes. | Defragment periodically while the alarm lasts. The test takes 5 s instead of 58 s. |

## Results

Failover times are in `docs/stores.md`. They were taken on an overloaded machine, four trials each. At 230 ms between
every pair of five members, a leader failover stalls commits for 1.9 to 3.1 s, which misses the aim of 2 s: a pre-vote,
a vote and two commits alone take 0.9 s after the election timeout.
At 70 ms, etcd's default election timeout of 1 s stalled commits for 1.6 to 2.1 s (median 1.8 s); 0.65 s gave 1.0 to
2.5 s (median 1.35 s), with eight kills and pauses each.

The real `Lifecycle` class runs against a model of Raft, disks and the network in virtual time. 1,024 seeds of 25 faults
each (crashes, pauses at every I/O, one-way partitions of either layer, old and empty disks) lost no write, and all
members always returned. The model is not etcd, so three further seeds run eight rounds of crashes on real processes.
Power loss is covered only by the model and by the torn-log property test, not on real disks.

With 50 commits/s of 16 KB and 30 s of data retained, the database stayed at 73 to 74 MB and the directory at 257 MB
from 120 s to 330 s. etcd's anonymous memory levelled off at about 0.2 GB, which is its 5,000 retained log entries.

## etcd 3.5

Members exited in a loop, because 3.5 renamed the freelist flag. Dropping the flag would have left 3.4 on its slower array
freelist, so the supervisor reads `etcd --version`. With that, all 132 tests of `tests/store`, scenarios included, passed on
3.5.16, and disks that 3.4.23 left after a kill open under it. No package of 3.6 was available. The supervisor appends to etcd's
log and relies on how `--force-new-cluster` reads it, so an untested series is refused instead of tried on real data.

## The operator's recovery competed with the members

One CI run of the recovery test failed after 26 generations in 6 s. The command's promises give empty disks a generation,
so they no longer count as lost, and the survivor seeded by itself before the command's order arrived. The command stopped
it every 250 ms, and it restarted within 20 ms each time. With `--source`, the wrong log could win. A 0.5 s delay before
the order reproduces both cases every time.

Treating the survivor's own start as success would not have respected `--source`. So the command now sends its stop request
to stopped members too, and a member that gets one does not seed by itself for 100 passes, or until it is started.

That treated a symptom: a command that died after its promises still left a store that restarted by itself. The cause was
that a generation stood for two facts, "has promised" and "has lost nothing". The second holds only for the disks of the first
start, where a crash before the others join must not need an operator. Those promises now also write an `original` file, which
the member deletes when it first votes. Any other disk without a log counts as lost. A test on the generation's number instead (1 is the first start) was rejected:
a first start whose promises reach only some members is repeated at a higher number. The price is that two disks lost within
one rejoin now need an operator even if the remaining log is complete.

The hold stays for a seed whose etcd fails to start, and so keeps seeding. Its test fails with a hold of 0 passes.

## Failover times

`python -m benchmarks.store_failover --round-trip-ms 70 --member-count 3 --repeats 4` gives the longest time without a
commit, here with etcd 3.4 and 20 MB of data on an overloaded 32-core VM. The last row grows with the database.

| Fault | 3 members, 70 ms | 5 members, 230 ms |
| --- | --- | --- |
| Leader killed or paused | 1.0 to 2.5 s | 1.9 to 3.1 s |
| All killed, the leader's disk emptied | 6.5 to 8.1 s | 9.5 to 10.9 s |
