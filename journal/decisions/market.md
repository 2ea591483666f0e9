# One market model for the live cluster and the offline simulator

## Problem

A policy tuned offline is only useful if the live markets follow the same rules. The offline simulator must also
cover a week at 500 replicas in under two minutes, nearly all of which should go to the policy.

## Decision

`sim/market/model.py` holds every rule, takes the time as an argument, and keeps a heap of scheduled changes. The
HTTP service adds only processes, paging, lost replies and the audit log.

A fixed time step was rejected without being built: 30 zones for 604,800 s are 18 million zone visits at a 1 s
step, and a coarser step would blur 30 s notices. With the heap, a week of 12 regions on real traces, refilled to
504 machines every minute (152,033 launch calls, 52,944 transitions), took 1.32, 1.28 and 1.87 s of CPU on a shared
AMD EPYC host.

Reclaims, load times and lost replies each have their own random generator per region. With one generator, an
extra launch call would change every later draw.

## Rules that needed a choice

| question | choice | reason |
| --- | --- | --- |
| Does a machine under notice occupy capacity? | Yes. | It is still running, and this is the harsher reading. |
| Rounding of a trace's capacity | Down. | A launch above the capacity must fail. |
| Rounding of a reclaim's `fraction` | Up, per region. | Otherwise a scaled-down run could lose nothing. |
| A second reclaim selects a machine under notice | The earlier termination applies. | Skipping such machines would shield them from a reclaim without notice. |
| What a lost reply looks like | Silence until the caller's timeout. | A reset tells the caller at once, which hides the cost of waiting. |
| Page token | The last machine ID. | With offsets, a machine that leaves the listing between pages hides another. |

`ceil(100 * 0.07)` is 8 in floating point, so counts are rounded to 9 decimals before they are rounded up.

The log-normal fit of answer lengths has a longer tail than the data: its top quantile of 4,096 is 4,353 tokens,
against a maximum of 1,000 in the trace, and would stream for over two minutes. It is capped at the trace's maximum,
which affects 83 of 4,096 values. The means are then 1,307 prompt and 225 answer tokens, against 1,237 and 222.

## Reading notices without aiohttp

A replica process must stay under 50 MB, and one run has up to 2,000. Resident memory after importing the simulated
replica's entry point, three runs each:

| imports | RSS, KiB |
| --- | --- |
| as shipped | 31,612 to 31,768 |
| with PyYAML | 32,704 to 32,776 |
| with aiohttp | 40,616 to 40,736 |
| with numpy | 46,160 |

The guess was that aiohttp alone would break the limit. It does not, but it takes half of the room left for streams.
A machine makes only body-less calls with small replies, so `providers/metadata.py` does them over HTTP/1.0 on
asyncio streams, for both the market and EC2. `http.client` in a thread would bypass the event loop, through which
the simulation injects partitions. Notices use a long poll: 2,000 replicas polling each second would be 2,000
requests per second and up to a second of a 30 s notice.
