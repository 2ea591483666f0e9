# Delays and partitions without root

## Problem

Every link between geographies needs its round trip, and partitions must be silent, optionally one-way, and
selectable by role. The demo and CI have no privileges, so `tc netem` and firewall rules are out, and the product
may not branch for simulation. All tokens cross the router-agent links, so whatever sits on them is charged to the
figures that we report.

## Options

`experiments/network_emulation_cost.py` echoes 200-byte frames over 300 connections with an 80 ms round trip, with
both ends in one process. CPU per frame, three alternating runs on a shared AMD EPYC virtual machine:

| option | microseconds per frame |
| --- | --- |
| no emulation | 11.4, 11.0, 10.5 |
| event loop that wraps the dialing side | 13.9, 14.0, 14.0 |
| TCP proxy with the same delay queue | 23.4, 23.5, 26.3 |

A proxy repeats the read and the send, which are nearly the whole cost. It would also need to know each
connection's source, and routers learn agents' addresses at run time, so those addresses would need rewriting.

## Decision

The harness passes each role a `uvloop.Loop` subclass. Its `create_connection` puts one object between the
socket's transport and the application's protocol, which delays and holds both directions, closes included. It
costs about 3 microseconds per frame, in the dialing process. All links with the same delay share one FIFO and one
timer. Links inside a region are not wrapped unless the scenario has a partition, and with
`harness.emulate_delays=false` and no partition the loop is plain uvloop.

A partition holds bytes and delivers them afterwards, also those of a connection that its writer has closed. That
is what TCP does, and it is the dangerous case: a stale launch or commit arrives long after its sender gave up.

Replicas take ports from a range per region, so an address tells role and region without a registry. Faults are
published as one file plus SIGURG. Polling would need 20,000 checks a second for 2,000 replicas at 100 ms, and
SIGURG is ignored by default, so it can go to whole process groups, etcd included.

gRPC and etcd do not use our loop, so they get proxies built on the same connection class. Each client process has
proxy ports of its own, which identify it. etcd's peer addresses are shared by the whole cluster, so that proxy
has to find the process that owns the dialing socket.

## What went wrong

- **The first lookup read `/proc/net/tcp`, in a thread per connection.** The guess was that peer connections are
  few and long-lived. They are not: etcd redials continually while a peer is down or still joining. Each attempt
  left a socket in TIME_WAIT, the table grew (22,000 rows and 92 ms per read when measured), slow lookups made
  etcd time out and redial, and the proxy reached a full core and 850 MB. One cluster had not formed after 200 s.
  Small runs on an idle machine had passed. A `sock_diag` query for the one socket takes 17 microseconds. In the
  short stream-faults scenario the two proxies went from 10% and 32% of a core to 3% and 4%.
- **A cancelled connection attempt raised in a timer.** uvloop closes the socket without calling
  `connection_lost`, and `is_closing()` stays false, so a delayed write hit a closed handle. The loop now ends the
  emulated connection itself.

## Not emulated

Bandwidth, loss and reordering. A one-way partition leaves the other direction flowing, whereas real TCP would
soon stall both for lack of acknowledgements; this exercises the asymmetric case for longer.
