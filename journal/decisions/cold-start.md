# May a ledger trust its store after a cold start?

## Problem

If both stores were restored while no router or ledger ran, IDs completed again (known-6). If the clocks were slow too, even `recover-ledger` did not protect them (mounts-4).
A restored store equals one that stopped earlier, so the evidence must come from outside it. An inconclusive check counts as unsafe.

## Options

| Option | Verdict |
| --- | --- |
| A marker of a clean shutdown | A backup contains it too. |
| After each full restart, refuse other IDs for `retention_s`, or until a command | An hour or an operator for every reboot of a single host. Rejected. |
| Let an unchanged file vouch | A restored block device is unchanged too. So files only ever count against a store. |
| Fence UUIDv7 IDs after every full restart | 60 s of refusals even when routers and ledgers merely restart together. |
| Fence only without a witness, and make agents witnesses | Chosen first, and replaced: see [One survivor proves nothing](#one-survivor-proves-nothing). |
| Fence at the start's time, without the 60 s | It would miss IDs from a client whose clock is ahead, which the ledger accepts. |
| Fence an empty store too | A new service would refuse clients whose clocks are behind, which was known-16. |

Agents get the checkpoint from routers, not through the controller, whose copy would be 2 s older. Three agents get it before the markers leave, and all within two seconds.
It is signed with the admin token, because an unsigned one would let any replica halt the ledger. A worker passes on only heads that an active server reported.
Otherwise a new worker would read a restored head from a standby, and then vouch for it.

A fence is a recovery that keeps the epoch, so it reuses all the rules on clocks, and a late witness still halts the shard.

A copy is recognized by its birth time. Inode numbers are reused after a deletion, and some file systems change them at each mount. The change time moves with a `chown`.
Both would have halted some ordinary reboots.

The cloud's time comes from a controller, on request. A ledger's own call would need access to the internet and each provider's endpoint. A stored time would be restored with the store.
The wait has no timeout, because without agents and without a cloud there are no replicas to serve with. A recovery has `--trust-clocks`.

## What each part gains

The first design, on real processes and SQLite, one run each. 10 UUIDv7 and 10 other IDs completed after a backup of both stores. Then the router, ledger and controller were killed.

| The stores | Agents | 0.3.0 | Now | Due to |
| --- | --- | --- | --- | --- |
| Copied back | Survive | 20 completed again | Halted | Agents |
| Overwritten in place | Survive | 20 | Halted | Agents |
| Copied back | Stopped | 20 | Halted | Birth times |
| Overwritten in place | Stopped | 20 | No UUIDv7, 10 others | The fence |
| Intact | Survive | Not run | New UUIDv7 IDs complete after 4 s | Agents |
| Intact | Stopped | Not run | Other IDs after 24 s, with the first replica. UUIDv7 IDs after 72 s. | |

The 72 s are 10 s of waiting for agents, and the fence's 60 s.

## One survivor proves nothing

The first design trusted any router or agent whose checkpoint was within 3 s of the store's last commit. A process that was cut off at the time of the backup passes that test.
A server that stayed up was not even tested. With a router `a` and a server cut off, and a commit of router `b` lost, the ID completed twice.

No property of one survivor helps. Its state is the same whether the ledger died when the contact ended, or went on without it. The evidence must cover every path of a grant,
and each grant passes the store, one server and one worker. So each of these three sets is conclusive if it survives whole.

| Option | Verdict |
| --- | --- |
| A shorter lag than 3 s | The same hole, with a smaller window. |
| Require every worker, and nothing else | Conclusive, but a ledger's restart while one router is down refuses UUIDv7 IDs for 60 s. |
| Commit only with a majority of the routers, and ask a majority | It stops a minority of routers that reaches the store, which works today. |
| A shorter fence | A lost ID may be dated 60 s ahead. Only delaying such commits would exclude that, and their ends would be late. |
| The file's change time and the boot ID | A block device or a file system can be rolled back without a reboot. |
| Any of three whole sets: the store, the servers or the workers | Chosen. |

| Set | How it is shown | The ordinary event that it keeps free of a fence |
| --- | --- | --- |
| The etcd store | Supervisors start a new generation whenever all members have stopped, and each reply's Raft term shows it. Servers record the generation that they trust. | Any restart of ledgers and routers |
| All servers, on etcd | Each records that it found its own head in the new generation. | A restart of the store while a router is down |
| All servers, on SQLite | Each writes its head to `/dev/shm` before a verdict. | Any restart without a reboot |
| All workers | They report their checkpoints. | A reboot of the hosts of ledgers and stores |

Shared memory also closes a limit: a SQLite file that is overwritten in place without a reboot now halts the shard, which protects other IDs than UUIDv7 too.
An empty file clears it, because deleting the data directory is how people start a new service.

A writer whose store has restarted counts as a standby until it trusts the log, so that no new worker takes its head for a current one.
I first reported it as stalled. New workers never select a stalled server, so with no other server it never appended its fence.

**The price.** Agents can only accuse now. After the reboot of a single host, UUIDv7 IDs are refused for 60 s even if the agents survived, where the first design took 4 s.
I first wanted a clean shutdown to tell the agents its last checkpoint. But an agent that holds it may have missed a whole later run.

## What remains

- **Other IDs, after a snapshot whose lost commits no survivor knows.** Every input equals that of a reboot at the earlier time, after which a new ID must be served.
- **Both stores emptied, and no survivor.** Every input equals that of a new service.
- **A snapshot that includes memory.** The restored processes, or shared memory, look like survivors.
- **Slow clocks, and providers without an API clock.** No input shows the time.

The tests are `tests/ledger/test_cold_start.py`, `tests/ledger/test_restore_evidence.py` and `tests/router/dispatch/test_checkpoint_backups.py`.
