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
| Fence only without a witness, and make agents witnesses | Chosen. |
| Fence at the start's time, without the 60 s | It would miss IDs from a client whose clock is ahead, which the ledger accepts. |
| Fence an empty store too | A new service would refuse clients whose clocks are behind, which was known-16. |

Agents get the checkpoint from routers, not through the controller, whose copy would be 2 s older. Three agents get it before the markers leave, and all within a second.
It is signed with the admin token, because an unsigned one would let any replica halt the ledger. A worker passes on only heads that an active server reported.
Otherwise a new worker would read a restored head from a standby, and then vouch for it.

A fence is a recovery that keeps the epoch, so it reuses all the rules on clocks, and a late witness still halts the shard.

A copy is recognized by its birth time. Inode numbers are reused after a deletion, and some file systems change them at each mount. The change time moves with a `chown`.
Both would have halted some ordinary reboots.

The cloud's time comes from a controller, on request. A ledger's own call would need access to the internet and each provider's endpoint. A stored time would be restored with the store.
The wait has no timeout, because without agents and without a cloud there are no replicas to serve with. A recovery has `--trust-clocks`.

## What each part gains

Real processes on SQLite, one run each. 10 UUIDv7 and 10 other IDs completed after a backup of both stores. Then the router, ledger and controller were killed.

| The stores | Agents | 0.3.0 | Now | Due to |
| --- | --- | --- | --- | --- |
| Copied back | Survive | 20 completed again | Halted | Agents |
| Overwritten in place | Survive | 20 | Halted | Agents |
| Copied back | Stopped | 20 | Halted | Birth times |
| Overwritten in place | Stopped | 20 | No UUIDv7, 10 others | The fence |
| Intact | Survive | Not run | New UUIDv7 IDs complete after 4 s | Agents |
| Intact | Stopped | Not run | Other IDs after 24 s, with the first replica. UUIDv7 IDs after 72 s. | |

The 72 s are 10 s of waiting for agents, and the fence's 60 s.

## What remains

- **Other IDs, after a snapshot that nothing outlived.** Every input equals that of a reboot at the earlier time, after which a new ID must be served.
- **Both stores emptied, and no survivor.** Every input equals that of a new service.
- **Survivors that all missed the lost commits**, and whose checkpoint is within 3 s of the backup's last commit. Each is in the state of a witness that missed nothing.
  Requiring every worker would close this, but then a ledger's restart while one router is down would refuse UUIDv7 IDs for 60 s.
- **Slow clocks, and providers without an API clock.** No input shows the time.

The tests are `tests/ledger/test_cold_start.py` and `tests/router/dispatch/test_checkpoint_backups.py`.
