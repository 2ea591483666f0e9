# Review of changed tests and checkers

A model that wrote none of the changes reviewed them. It read every removed or altered line in `tests`, `examples/short`,
`benchmarks/soak` and `sim/check` from c4a1073 to 088eb6c0, and the judge and deadlines in `sim/traffic`. It did not read the binary
recordings or the rest of the traffic generator. No existing scenario file changed.

## Weaker without a sufficient reason, and restored

The product passed each restored test.

| Test | What was lost | Now |
| --- | --- | --- |
| Control plane interleavings | The world stores a leader summary, so no fault met a service's first start. | Interleavings start on an empty store. All 6,000 seeds pass. Other worlds keep the summary. |
| `test_shedding.py` | The port measured for 24 s instead of 90 s. Its lowest utilization is a minimum over that window. | 30 s and 90 s again, for about 2.5 times the CPU time. |
| `test_only_replica_of_a_zone_is_not_retired_and_launched_again` | Its price fell from 25 to 14. At 25 it fails, because the policy now gives up uncompetitive zones on purpose. | A second test runs 60 passes at six prices up to 25: no emptied zone gets a launch. |
| Provider contract | After a launch that failed with an unknown outcome, it used a new slot. The leader replays that slot. | A test replays it on all four providers. |
| `test_retries_of_the_heavier_key_are_admitted_at_a_low_pressure` | The retries were 1 s old instead of 5 s. | 5 s. |
| `test_flood_of_prompts_cannot_queue_past_the_ttft_target` | It passed constant deadlines, so it no longer tested the derived bounds. | It passes the derived bounds, as a router does. |
| `test_longest_prefill_wait_leaves_time_for_one_far_rejection` | The port deleted it. | Restored. |
| `test_tls_admits_nodes_and_refuses_replicas` | A client without `security.tls` was no longer tried against members with it. | Restored. |
| Checker: a connection closed without a response | Any partition of the router excused it. | A partition from a role other than the replicas does not. |

## Weaker for a sound reason

| Change | Reason, and what is no longer caught |
| --- | --- |
| Chain checker: a transport may give up during a fault of the ledger, the network or its replica | A running router cuts a stream that it cannot commit. The excuse is broad: any ledger fault or partition anywhere counts, and for 10 s more. `router-faults.yaml` has neither, and its test restricts the causes of failed streams. |
| Chain checker: usage may count the client's text as prompt | It is documented, and only the exact counts at a reconnect pass. Other clients are judged as before. |
| A resuming client's timeout is explained by a throttle or partition of its router | The transport leaves a silent router on purpose. Other clients are judged as before. |
| Both checkers: a router that is cut off from the replicas may refuse connections | It is a new, documented behavior. A cut response is still a violation. |
| Deadlines follow the slowest machine type | A client cannot choose its replica. Only a scenario with a slower type is affected, and its late ends cannot be compared with another scenario's: there, a fast replica may be as late as the slowest. |
| `test_launch_before_the_record_leaves_a_machine_untracked` uses a fixed schedule | It is as strict for the checker, and now requires the product to pass too. It no longer shows that the random search finds this bug. That search is weak at it: the first even seed that found it was 670, and before it was 340. |
| `test_restore.py` waits for confirmations before it stops a worker | An unconfirmed commit now has its own verdict, which `test_confirmations.py` tests. |
| The mounts-4 and known-6 expected failures pass with a cloud's time and a fence | The old bodies would still fail. `docs/guarantees.md` lists the restores that remain undetected. Slow clocks remain a risk without a cloud's API or with `--trust-clocks`. |
| The expected failure for known-4 is deleted | Honest replicas share a certificate, so it asserted the wrong thing. The README keeps the remainder. |
| Provider contract: terminated machines may be unlisted, and replays set `is_replay` | Kubernetes has no launch token. The market and EC2 must still list them. |
| The flood test no longer bounds the prefill queue of resumes | They wait in the deadline queue on purpose. The stream limit still bounds them. |
| Balancer tests of credit and of single choices | They became tests of outcomes: a token in time, or a refusal within 200 ms. The early handover has 40 streams instead of 100, with about the same shares. |
| Engine tests that moved from `/v1/messages` to `/v1/responses`, or were deleted | Messages are now served through chats, so those code paths are gone. `test_messages.py` tests the new one. |

## As strict or stricter

The engines' mocks gained faults and lost none. The removed expected failures answers-4, answers-8, sdks-3, sdks-lead-newline, parsers-4, fleet-21,
replays-2, known-37 and callers-6 became passing tests. Those of prefills-4 and loads-2 pass too, but the bugs are only partly fixed:
loads-2 keeps an expected failure with far routers. The slot checker also counts stopped machines. The tests of a refused cursor assert the new order of routers exactly.
The other changes follow an interface. The only new expected failure, checks-4, is a new test.

## Five older changes

| Change | Verdict |
| --- | --- |
| The data plane's clock counts only CPU time and requested waits (0f1c424) | Sound. `test_blocking_calls.py` restores the check, with a negative control. It covers only a streamed request without an ID. |
| A fleet below `min_regions` may retire replicas (a3ca0d8) | Sound. The plan may lose no region and may not go below the floor, and the old rule blocked the floor's repair. |
| The supervisor is paused while the store fills (ad43609) | Sound. It runs again before the recovery that the tests assert. |
| Two stop-string cases wait longer (d295cdb) | Sound. Text that may begin a stop string must wait, and the new test asserts the exact wait. |
| `frequency_penalty` left the fields that resume unchanged (1712828) | Sound. That resume gave a wrong answer. `test_sampler_state.py` tests the carried penalty. |

## Failures by chance

The new tests with sockets or processes ran while their process group was stopped for half of the time, in stalls of 20 ms to 1 s, and
some up to 2.5 s. The host's load was about 50 on 32 cores. Most files ran once or twice, which finds only frequent failures.

| Tests | Result |
| --- | --- |
| Transports, proxy, reconnection, overflow, ledger, traffic, HAProxy, Kubernetes and static providers, status | No failure from a stall. One failure came from a stale installation without the `static` entry point. |
| The Helm installation, with stalls up to 0.5 s | Failed once. Traffic added a third spot replica before the test cordoned the spot nodes, so the eviction caused no stockout. The cordon now precedes the traffic, and three runs passed. |
| 447 tests in virtual time, with two hash seeds | All pass. |
| 210 tests of the simulated data plane, with two other hash seeds | Every request has the same outcome, time and replica. |

Reading found one race: the Kubernetes tests used a role before the API server's cache had to have it. They now wait for it.
The four new live scenarios and `test_static_hosts.py` passed without added stalls: `router-faults.yaml` twice, the others once.
The scenarios are scored on latency, so a host that stalls can still fail them or make them invalid.
