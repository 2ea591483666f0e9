# The peak result did not repeat on 0.3.0

The README's headline was one run of 232353d with no bad request in 36.8 million. A model repeated the scenario on 03726a1, with a new
seed and real delays, on the 43 hosts of `examples/hosts/twelve-regions.yaml`. Nobody selected the hosts. The figures below are from its report.

| | 232353d | 03726a1 |
| --- | --- | --- |
| Bad per million | 0 | 131: 3,500 refused, 1,142 late ends and 177 late first tokens, of 36.7 million |
| Relative cost | 0.397 | 0.394 |
| Streams with a gap over 250 ms | 0.63% | 11.2% |
| Refusals over 200 ms | None | All 4,046, with a median of 0.85 s |
| TTFT p99 | 0.42 s | Not recorded in the report |
| Pause of a killed and of a hung replica's streams, p99 | 0.63 s and 1.61 s | Not recorded in the report |

At least 515 replicas were ready where 495 were needed, and every refusal was `router_overloaded`. Two routers of 28 made 4,041 of them. The
hypervisor withheld 1,546 and 899 CPU-seconds from those hosts, against a median of about 440. Workers averaged 0.72 of a core.

## Was it the code or the machines?

Both commits ran alternately on one busy 32-core virtual machine: 8 workers at 390 requests/s each, for 60 s with one wave.

| | 232353d | 03726a1 |
| --- | --- | --- |
| Router CPU per request, µs | 1,785; 1,857; 1,805 | 2,047; 1,895; 1,912 |
| Steal time, s | 129; 515; 237 | 409; 654; 128 |
| Bad per million | 5,993; 38,341 (invalid); 0 | 46,712; 52,792 (invalid); 0 |
| Streams with a long gap | 13%; 46%; 0.07% | 18%; 52%; 16% |

The newer commit costs 6% more CPU time, but both break when the host withholds CPU time. The wrong guess was that one clean run showed a
property of the design. It showed quiet hosts. Workers need slack, and load must be able to leave a slow router.
