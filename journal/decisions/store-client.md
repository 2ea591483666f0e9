# The store client

## Problem

The controller and the ledger need four operations from etcd, and need them to fail over within an election. etcd
holds a request that it forwarded to a dead leader for 7 s, and a watch on a paused member is silent for ever. Either
would exceed the 8 s for which a router holds a completion marker.

## Options

Prototype measurements, on three members with one killed or paused:

| Client | Member killed | Member paused | Other gaps |
| --- | --- | --- | --- |
| aetcd | no failover | watch silent | no TLS |
| aetcd with an address list and keepalive | 0.06 s | 1.4 s | no TLS; cannot prefer the leader |
| etcd-client-py | 27% of calls keep failing | 25% fail | no TLS; a lease grant returns no ID |
| etcetra, etcd3gw | no failover | watch silent | pinned grpcio; synchronous |
| aiohttp on the JSON gateway, own failover | 0.11 s | 1.1 s | base64 on every ledger batch |
| gRPC stubs, own failover | 0.06 s | 1.1 s | we maintain about 400 lines |

I chose the stubs, which aetcd ships.

## Decisions

- **Talk to the leader.** Through a follower the prototype's median append took 276 ms instead of 146 ms.
- **Abandon a call on a new term, not on a short deadline.** A short deadline cannot tell a failover from a large write
  over a slow link. After 0.4 s the client polls all members, and gives up as soon as one shows a higher term.
- **Never retry a commit.** A repeated compare-and-set fails its own compare, and would report "not applied" for a
  write that was applied. Reads and lease calls are retried; a lease's ID is chosen by the client for that reason.
- **Do not resume watches.** Revisions repeat after a store is recreated, so a resumed watch could skip changes
  silently. Every failover raises, and the caller reads again. Idle watches are pinged every 0.5 s.
- **Warm up the ledger's connections** (`burst_bytes`). The ledger's benchmark showed that the first 1.4 MB append after
  a failover took 1.5 to 2.05 s at 150 ms, against 0.35 s normally, because etcd's HTTP/2 window starts at 64 KiB.
  Two large reads on each new connection bring that to 0.39 to 0.58 s. Other clients write little, so it is off by default.

## Election

A leased key whose random value is the fence. Time from the leader's last activity to a standby's takeover, four
trials each, on loopback:

| TTL | SQLite | etcd |
| --- | --- | --- |
| 1 s | 0.8 to 1.0 s | 0.9 to 1.4 s |
| 4 s (default) | 3.3 to 4.1 s | 3.7 to 4.4 s |

etcd raises every TTL to 1.5 election timeouts, in whole seconds. That is one reason for an election timeout of 0.65 s:
it is the highest that allows a 1 s lease at 50 ms heartbeats.

## SQLite

Watches read a change log that is bounded in bytes, since ledger values are large and controller values small. Leases
expire inside whichever call comes next, so no process has to run a timer. One weakness remains: a process that is
paused between `BEGIN IMMEDIATE` and `COMMIT` blocks all writers. Only a server process would remove it, and that is
what the etcd backend is for.

That weakness failed a CI run. The ledger's failover test paused the active server at a random moment, and expected the
standby to take over. Of 400 such pauses under the test's load, 8 left the write lock held, and a 9 s pause of that kind
gave the same verdicts as CI: one `granted` and two `unavailable`. No ID was granted twice.

| Option | Outcome |
| --- | --- |
| Commit in a child process | Rejected, not built. It survives a signal to one process, but not Ctrl-Z, a frozen cgroup or swapping, which stop the child too. |
| Kill or resume the lock's holder | Rejected, not built. A standby must not signal a process that an operator or a debugger stopped. |
| Test each case by itself | Chosen. The test required what `docs/stores.md` excludes, and passed by chance. |

The pause on SQLite now falls outside a commit, with the same assertions. A new test pauses inside one, and checks that
commits time out, that no ID has two winners, and that the ledger recovers. On etcd the moment is still arbitrary.

A model that had not written the change reproduced the diagnosis and tried six mutations of the ledger. The new tests
caught each one that the old test caught, and passed 15 of 15 runs without them. One run of the old test with a mutation
hung for a reason that was not found. The review also led to a stricter assertion, and to a kill inside a commit.
