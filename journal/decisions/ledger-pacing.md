# How does a ledger serve 256 workers?

## Problem

Every worker links to every server of every shard, so shards divide the IDs but not the links. At 25,000 IDs/s, the active server took 0.56 to 0.64 of a core with 128 workers,
and 0.76 to 0.85 with 256. The target was 0.6.

## Roofline

A standby's heartbeats show a frame's price: about 35 µs each way, for a system call, a TLS record and the event loop. An ID costs 3 to 6 µs. A worker sent 25 frames a second,
and got up to three kinds of reply: claims, commits, and acknowledged confirmations. At 256 workers, the frames cost three times as much as the IDs in them.
The floor is the heartbeats, 10 frames a second each way, which is a standby's 0.2 of a core.

## Options

| Option | Verdict |
| --- | --- |
| One link per router | The lowest cost: a prototype with 33 links took 0.43 of a core at 100,000 IDs/s. But one process would relay for all workers, and its pause would stop them all. Not needed up to 256 workers. |
| A fixed interval of 100 ms | A small service would pay 30 ms per commit for nothing. |
| An interval from the configured worker count | Wrong during a change of the routers, and for a server of another release. |
| The server names the interval, from its own links | Chosen: 40 ms up to 95 workers, and 100 ms from 160. |
| One write for all replies to a worker | Chosen. Claims wait for the next append's reply if that comes within 70% of the interval. |
| Heartbeats every 200 ms | It would halve the floor, but take 200 ms from the margin against false failovers, just when a server is busiest. |
| Take a frame's soft claims with set operations, without a Python loop | Built and removed. Their share of the profile went from 3.9% to 4.3%: the time is cache misses in the table of claims. |

## Results

One shard with two servers and one etcd member, over loopback with TLS, at 25,000 IDs/s. That is also one of four shards at 100,000 IDs/s. Each ID is claimed, and committed 2 s later.
The versions alternated, three runs of 8 s each, on six reserved cores without steal time.

| Workers | Version | Cores of the active server | Median commit, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 256 | Before | 0.85, 0.76, 0.82 | 72, 67, 69 | 157, 116, 117 |
| 256 | After | 0.53, 0.42, 0.44 | 102, 96, 100 | 167, 163, 165 |
| 128 | Before | 0.64, 0.57, 0.56 | 61, 62, 61 | 104, 106, 104 |
| 128 | After | 0.40, 0.39, 0.38 | 85, 89, 85 | 141, 144, 140 |
| 64 | Before | 0.45, 0.45, 0.43 | 63, 63, 61 | 106, 107, 103 |
| 64 | After | 0.30, 0.37, 0.30 | 61, 64, 61 | 102, 107, 102 |

Each change by itself, at 256 workers, in a later series:

| Change | Cores of the active server | Median commit, ms |
| --- | --- | --- |
| Only the interval of 100 ms | 0.65, 0.66, 0.69 | 99, 99, 102 |
| Only the single write, and fewer checks of checkpoints | 0.84 (2% steal time), 0.74, 0.76 | 87, 71, 75 |

Neither meets the target alone. At 40 ms the claims' own timer fires between appends, so few replies share a write. A longer interval is what lets them.

The processes that held the clients went from 0.33 to 0.26 of a core per 64 workers. Standbys are unchanged.

## Costs

An answer's end leaves about 30 ms later, of the 2 s that it may take. A busy worker of a crowded server also holds a confirmation for up to one interval, and loses it if it dies then.
