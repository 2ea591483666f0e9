# Running hundreds of real processes

## Problem

One command must start every role as its own process, up to 2,000 replicas, inject faults into chosen processes,
and leave nothing behind however it ends. The same command must work on many hosts that never command each other.

## Decisions

**Replicas fork from a server per market** (`multiprocessing`'s fork server, with the agent and the engine
preloaded). In a 12-region run at `--fleet-scale 0.16`, 95 replicas were launched within 0.41 s. The largest had
28.9 MB resident; the mean proportional share was 9.3 MB. Forking the market itself was rejected without a trial,
since a replica would inherit its event loop, sockets and aiohttp. A server per market, rather than per host, needs
no protocol of our own.

**Each instance leads a process group, and a reaper holds a pipe from the harness.** A fault is then one `killpg`,
which hits a supervisor and its workers or etcd at the same instant; walking the process tree takes a scan of
`/proc` and races with a supervisor that restarts its child. When the pipe closes, the reaper kills all groups.
`PR_SET_PDEATHSIG` would reach only direct children, and a watchdog thread in each child cannot run while a
`pause` event has stopped it. A test sends SIGKILL to the harness while routers and replicas are paused.

**Ports are reserved below the ephemeral range.** Binding port 0 and closing it leaves the port free for any
outgoing connection, also during the seconds in which a killed process is down. Blocks of 64 ports are locked by a
UDP socket on the block's first port, which no crash can leave stale.

**Hosts agree on victims without talking.** If each host asked who leads at the event's time, the leader's own
host could kill it first, and the others would kill its successor. All hosts therefore ask 2 s early. The other
victims are ordered by a hash of seed, event and name, so two hosts whose slot records differ by one replica still
agree on the order of the rest, which a seeded shuffle would not give. Replicas are chosen from slot records because
those are the only list that every host can read; scoring still uses the markets' and engines' own logs.

**Faults are a set, not a sequence of actions.** After each start or end, the injector computes the harshest state
over all faults in force and moves the processes there. Two kills that overlap, one of the leader with an old disk
and one of all members, need no special case.

## What went wrong

- **Controllers started together with the markets.** On a loaded machine a controller won the race against two of
  the demo's four markets, treated them as unreachable, and placed 17 of 18 replicas in Europe while 60% of the
  demand was in America. The run's relative cost was 0.66, against 0.57 in the next run of the same scenario.
  Controllers now start once every market listens.
- **Five scenario tests in parallel on a busy machine** gave generator lags of 38 to 87 ms at p99 against the
  limit of 20, and with them token gaps over 250 ms and one refusal after 207 ms. The checker rightly called those
  runs invalid. A scenario test needs cores of its own. With etcd, the short scenarios first took 1.9
  cores and were invalid when pinned to 2 shared ones, so their world shrank from 6 regions to 4 and to half the traffic.
- **The demo's first wave took 60% of a region with 8 s of notice and a 12 s load**, from a fleet of 15 with 3
  spares, and 57 of 2,373 requests were refused. That is the correct outcome for such a loss, but larger than the
  wave that spotmesh is designed to hide. It now takes 40%, and the second wave, with a longer notice, 60%.

## Throttling routers

A cgroup quota needs privileges, and a competing busy loop shows as run-queue wait, which a hypervisor's steal time does not. So a separate
process sends SIGSTOP and SIGCONT on an absolute schedule of exponential periods. At a share of 0.12, saturated workers got 0.09 to 0.11 of a
core on a virtual machine, so the event is slightly harsher than its figure. The likely cause is the wake-up at the start of each 0.7 ms period.

## Pinning replicas

`harness.pin_cpus` used to pin each replica to one CPU. At full scale a replica takes 0.10 to 0.14 of a core, and the largest region put 69 on
8 cores, so a CPU with nine was saturated while the kernel could move none. Routers that used those hosts had the most long gaps. Replicas now
share their host's CPUs; the gain by itself has not been measured. The harness has little else to save there: a market takes 0.02 of a core, and
the engine's log 1% of a replica's profile. The pass over all streams at each token takes a third.
