# The router's HTTP front end

All timings are from a shared 32-core virtual machine with a load average of 80 to 110. Trust ratios.

## Slow readers

**Problem.** A client that read 1,500 tokens at 30 events/s got 1,038 of them. Two rules judged it by something other than
progress: a stream ended at 256 KiB unread, and a connection closed 10 s after its answer was generated.

| Measure of progress | Result |
| --- | --- |
| Our buffer shrinks | Rejected. It says nothing once the rest is in the kernel, and a socket becomes writable only in steps of tens of KiB. |
| `tcpi_bytes_acked`, polled twice a second while output waits | Kept. A client that keeps up costs nothing. |

A receiver opens its window in steps too, so a reader of 1 KB/s can look stopped for a minute. Hence `send_timeout_s` is 120 s, not
nginx's 60. A long timeout needs a bound on memory. Refusing new requests at that bound would let one key's stopped readers close the worker,
so the readers that have gone longest without progress are reset instead. Slowing the engine was not built: it would hold a replica's stream.

## Half-close

A FIN means either that the request is complete, or that the client is gone. Only a write tells them apart, because a closed socket
answers with a reset. `100 Continue` would do, but simple clients take it for the response. Every response starts with `H`, so the router sends that byte
early. Once a stream has begun, it sends an empty comment. A hang-up costs one more send. With TLS the probe failed: a client that has hung up
waits for our `close_notify` with its socket open, so there an EOF is always a hang-up.

## Memory

Uploads reserve their declared length before the body is read. With a plain limit, a few large uploads would lock out every small
request that arrives in two reads, so one reservation may take only a quarter of what is free.

| One worker | Before | Now |
| --- | --- | --- |
| 4,000 uploads of 1 MB at once | 3.2 GB | 205 MiB; 3,919 got 503 |
| 200 connections that pipeline 16 of them | as above | 209 MiB |
| 17,000 idle connections, then 20 requests with a key | refused | 20 served |

Raising the default body size to 16 MiB exposed work that is not linear in bytes: `{}` as a content part stood for an image, which is 4 KiB
of prompt. Parts, images and commas now have limits. The worst body that we then found, nested 200 deep or full of surrogate pairs, blocks a worker for 0.4 s.
Compressed bodies get a 415, since 16 KB of gzip could buy that much time.

## The request path

`benchmarks/request_path.py` times a worker from a request's bytes to its `Start`, with an SDK's 18 headers and a 5 KB chat. Three alternating runs, in µs:

| | 8852ef3 | Now |
| --- | --- | --- |
| One request at a time, cold caches | 365, 453, 392 | 525, 446, 475 |
| of which choosing a replica and starting the stream | 99, 120, 107 | 205, 186, 184 |
| of which HTTP, JSON and checks | 266, 333, 285 | 320, 260, 291 |
| Batches of eight | 147, 156, 167 | 228, 178, 192 |

**The path did not get shorter.** Built-in methods as parser callbacks, one JSON decode and fewer checks only paid for the new work: prompt segments,
memory accounting and more headers. Cache routing added 80 µs. The cost follows the amount of cold code, not the number of calls.

| Idea | Gain by itself | Verdict |
| --- | --- | --- |
| Handle requests in batches | 615 µs alone; 286, 244 and 183 in batches of 2, 4 and 8 (one run) | Kept, as `poll_pacer.py` |
| Skip the parser for a head that repeats an earlier one (`experiments/head_templates.py`) | 102 to 46 µs cold, 52 to 21 µs in batches (three runs) | Rejected: about 1% of a core at 390 requests/s, for a second HTTP parser that a proxy's tracing headers defeat |
| Look up `Authorization` whole, and encode plain messages without a call | Within the noise | Kept, being no more code |
