# Moving traffic off a slow router machine

## Problem

One slow machine of 28 caused nearly all bad requests of a full-scale run. Its workers are all slow, so passing requests
between siblings does not help. Only a balancer in front can move the load.

## Options

A prototype ran HAProxy 2.6 before two routers of 1,250 streams each, one of them with 0.2 of a core. Single runs.

| Option | Streams with a long gap | Verdict |
| --- | --- | --- |
| TCP mode, with weights | 44% | Clients keep their connections. |
| HTTP mode, retrying 503 | 43% | A slow router refuses little. In a shortage, retries would multiply the load. |
| HTTP mode, with weights | 16% | Chosen. It took 0.69 of a core for a worker's 0.66. |

## The weight

The first weight was a function of the load that the worker's cost model had measured in the last half second. Behind the real
balancer it moved almost nothing. It alternated between 1% and 100% from one poll to the next, and a stop that falls between
two sends is invisible to that model. The weight now follows a mean over a few seconds, in which a late timer also counts as load.

The table gives the slow router's share of admitted requests over 5 s, at 25 and 100 new IDs/s. All its processes were stopped
at random. Each figure is one run on a machine with a load average near 90, which also lowered the other router's weight.
The two parts of the change were not measured separately, and these runs used a mean of 3 s.

| Time stopped, and the mean stop | Instantaneous | Mean, with timer lag |
| --- | --- | --- |
| 1% | 49%, 54% | 56%, 45% |
| 90%, 5 ms | 43%, 46% | 39%, 46% |
| 90%, 50 ms | 47%, 44% | 19%, 14% |
| 97%, 20 ms | 57%, 46% | 17%, 20% |
| 97%, 100 ms | 63%, 19% | 6%, 5% |

At this light load, short stops leave the router with room, so it keeps its share. Gaps at full load were not measured again.

The test once timed out in its own client. About 170 requests are open while a router is stopped, and the client's pool allowed 100.

## Not used

`on-marked-down shutdown-sessions` would end a stopped router's streams at once, but a draining router fails the same check,
and its streams must finish. TCP keep-alive covers a machine that has vanished. A stopped process's streams wait for the client's
own timeout.
