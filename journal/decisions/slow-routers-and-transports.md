# Slow routers and transports

## Problem

A transport leaves a router after 1.75 s of silence. If all routers are slow, that turns one request into many, and a stream gives up a working connection
for none. One run on a starved host had lost 2,559 streams that way. `benchmarks/scenarios/router-slowdown.yaml` reproduces it with three routers of 1,600 streams each.
Two get 0.3 of a core for 20 s, and then all three get 0.12.

## What was tried

Each row is one run on 12 reserved cores. Attempts are counted in the busiest 2 s of the second slowdown, in which 1,200 requests are due.

| Code | Reconnects | Streams lost | Attempts | Normal again after | Remarks |
| --- | --- | --- | --- | --- | --- |
| A heartbeat after each silent check, fixed timeouts for a response | 0 | 0 | 9,265 | 6 s | Valid. From 8 s on, nearly every attempt timed out. |
| The timeout doubles per router, and no heartbeat within a long flush interval | 1,831 | 1,059 | 5,295 | 8 s | Generators lagged by 24.5 ms, which is invalid. |

**A wrong guess:** that a slow worker should save its heartbeats. At a flush interval of 1 s they double its sends, so I allowed gaps of 1.6 s.
Late ticks then exceeded the timeout. Those clients waited behind the new requests at every router, until their reconnect timeout.
A heartbeat costs about a thirtieth of a reconnect.

## Decision

- A worker sends heartbeats to all resumable streams when its check is late or its send queue is behind. Otherwise a silent stream gets one every 0.8 s.
- A transport doubles its wait for a response after each router that gave none. A first request therefore needs 12 s to get past three vanished routers instead of 5. Later ones avoid them.

Keeping the old connection open during a reconnect would be safer still. But httpcore closes a connection at its read timeout, so the synchronous transport would need a thread per stream.
