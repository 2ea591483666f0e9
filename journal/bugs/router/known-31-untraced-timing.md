# known-31, known-32 and known-50: untraced timeouts and late refusals, and the soak's scaled bounds (partly open)

It came from the project's own journal and documents. Some runs that lacked CPU time had client timeouts (known-31), and a
few refusals took up to 254 ms in valid runs (known-32). The soak divides the prefix index's bound by 20 and writes filler to
etcd, so that both reach their plateau during its warm-up (known-50).

## Attempt to reproduce known-31 and known-32

Most of those runs recorded steal, shared cores or a burst of simulated launches. So a script emulated steal on real processes:
stream-faults without its events, with etcd, 19 replicas and 7,319 requests. It stopped every process but the generators for 0.25 s,
later for 1.3 s, and then eight random groups of them for 0.2 to 1.5 s at a time, for 12 s. It ran once, on four shared cores, and
was invalid because a generator lagged.

| Symptom | Result |
| --- | --- |
| Late refusals | 2 of 25, after 0.43 and 0.51 s. They were sent to one router during the last phase, and answered in the same millisecond. |
| Admitted requests that waited past the target | 94. The five printed ones were sent during the stop of 1.3 s, like those of the stream-faults run from 12.5 to 13.7 s. |
| Error events | None, although 591 streams moved off silent or slow replicas |
| Client timeouts | None |

## What that establishes

- A stall gives known-32's signature: a few refusals that end together. A router refuses without waiting for a store, a ledger or
  a controller, so the killed store and the launches can have delayed it only through the host. The four refusals of 254 ms were at
  three routers, which share nothing else. That these runs had such stalls is inferred, since their records are gone.
- Stalls of up to 1.5 s do not explain known-31. A timeout needs 10 s of silence, and its runs had generators that were seconds behind.

## The error events of known-31

The first attempt left out the scenario's kill at 30 s. A second paused 8 of about 25 replicas for 1.6 s, every 2 s from 10 to 22 s, and then killed 12.
The run was valid. 30 streams ended with `replica_failed`, all at the kill, and 25 of them had begun from 9 to 18 s. Each had already left three replicas
that were silent or slow. So stalls used up the three failures that a stream survives, and the kill was the fourth. The original 12 streams, which began from 10 to 21 s
under heavy steal, fit this. Their records are gone, so that is inferred. The limit is documented, and was not changed.

## Moves off slow replicas no longer count

The README's real-engine command failed on a machine with a load average over 100. Its stream left two slow replicas and a stalled one, and then its engine was killed.
That is two failures, and the manual promises three. Such moves now have a count of their own, with the same limit of two.
`test_stream_survives_three_deaths_after_its_two_moves_off_slow_replicas` failed before.

The cost is that one request can be prefilled on six replicas instead of four. Stalls still count, because a request can cause them.

## Stalls from which the replica recovered no longer count

When a stream's failures are judged, a stall is forgiven if the answer had advanced on that replica, and the replica now works again. At most three are forgiven.
So a stream survives five such stalls and then a real failure. A request that hangs engines for good, or before it advances, still reaches only four.
The cost is that one which advances and then pauses each engine can reach seven.

Forgiving every stall after progress was rejected, because a request that kills an engine every few tokens would then reach seven too.
`test_stream_survives_one_death_after_stalls_from_which_the_replicas_recovered` was the expected failure, and `test_request_that_stalls_every_replica_reaches_only_a_few` has both bounds.

## The late refusals of known-32

A generator's stall is recorded as the router's delay. In a run of stream-faults at full fleet, 16 refusals of 0.20 to 0.29 s were one generator's.
They came from nine routers, and ended within 21 ms. The four refusals of 254 ms, sent in one millisecond to three routers, have that pattern.
[known-10](known-10-refusals-after-a-pause.md) has a packet capture of the same effect, and a stall inside the worker that is now fixed.

Flex storm 1003 ran at a twentieth of the fleet and of the streams. Alone on four cores, its first 780 s were valid, and the slowest of 6,425 refusals took 45 ms.
Sharing those cores with storm 1001, both were invalid, with 1,319 and 955 late refusals.

Nothing reproduced without a stall or a lack of CPU time. The client timeouts remain untraced.

## Expected failures

- known-31: its error events are fixed. The timeouts have no test, since no cause in the product is known.
- known-32: `tests/router/test_listener.py` has a stalled worker, whose siblings take over only after 0.5 s. A stall of the client or of the whole host
  can have no test: no code of the product runs during it, so no change could make one pass.

## known-50

An independent model reviewer found no unbounded growth that the scaling or the filler could hide. etcd's real plateau has a test. The prefix index's
real bound had none, and now has `tests/agent/test_prefix_index_size.py`. The soak is unchanged.
