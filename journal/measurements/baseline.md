# The baseline

The tag `baseline` is commit `3694d5abe83764665b216bb1d7caac876b054419`: the first version that ran every role, on
etcd, through a reclaim wave at full fleet size. Later versions are measured against it.

## The run

The 12-region world with 25,000 requests/s, and 40% of one region reclaimed over 90 s from 30 s on. Weights load for
6 minutes, in real time. One 32-core AMD EPYC virtual machine.

```sh
spotmesh run SCENARIO --store etcd --stream-scale 0.05 --policy spothedge --run-dir D
```

| | |
| --- | --- |
| Ready replica processes | 572 to 603 |
| Largest replica process | 29 MB resident |
| Requests | 735,234, none bad |
| Promises | all seven held; the run was valid |
| Relative cost | 0.437 |
| Work amplification | 1.000 |
| TTFT p50 / p99 | 0.219 / 0.435 s |
| Longest gap between tokens, p99 | 0.196 s |
| Notice to replacement launch, p99 | 0.106 s |
| Router CPU | 3,413 s |

## A run that failed

The same commit and scenario first ran on four 8-core machines, with routers, generators and 150 replicas sharing each
one at 70 to 90% load. It had 5,585 bad requests per million, and broke `fast_refusal` (89 late refusals) and
`smooth_streams` (15.8% of streams). [full-scale.md](full-scale.md) explains why.

## Router

At equal delivery one core held 2,265 streams, at 16.9 µs per token with 1,000 streams.
[docs/reference/performance.md](../../docs/reference/performance.md) has the method and the later figures. At 25,000 requests/s on 64
workers, this commit had 6,011 bad requests per million in a 180 s run.
