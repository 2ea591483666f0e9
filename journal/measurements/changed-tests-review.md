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
| The mounts-4 and known-6 expected failures pass with a cloud's time and a fence | The old bodies would still fail. `docs/concepts/guarantees.md` lists the restores that remain undetected. Slow clocks remain a risk without a cloud's API or with `--trust-clocks`. |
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

## Second review

Another model that wrote none of the changes read every altered line of the existing tests, their support code, `sim/check` and `sim/traffic`
from 826759a to 45bba1e9, and bac8a1f. It ran the old assertions where a number had changed. It did not read the new test files line by line.

### Weaker without a sufficient reason, and restored

The product passed each test as it now stands.

| Test | What was lost | Now |
| --- | --- | --- |
| `test_shedding.py` | The least use of 1,000 rated streams fell from over 1,007 to over 970. | Over 990. The 21 cases give 996 to 1,036. Three fail at 1,007, since the limit in a lasting overload fell from 1.06 to about 1.03 on purpose. |
| `test_capacity.py` | The case with 30% of the CPU time was dropped, on the grounds that its gaps stay under 250 ms. They do not: 88% are longer, up to 0.4 s. The flush interval alternates between 0.17 s and a long one, and the last tick had the short one. | Restored, with the median interval of 300 s instead of the last. |
| `test_long_answer_leaves_an_impaired_replica_only_for_spare_prefill` | It checked only the first dispatch, so a rejection passed, and so did a refusal where the turn should move. | It checks the replica after 0.2 s, and requires a first token. The old assertion fails in one case, rightly: the stream moves at 0.36 s, once the other queue is idle. |
| `test_response.py` | It passes 15 s, so nothing checked the default reconnect timeout. | A test of the default, 60 s. |
| `test_resumption.py` | Any header that begins with `new` passed. | `new` or `new.failover`. |

### Weaker for a sound reason

| Change | Reason, and what is no longer caught |
| --- | --- |
| A burst admits up to 50 of 80 requests instead of 42. Four other tests use other stream counts. | The documented limit is now 1.25 times the rated streams, and falls with the lag. All five fail with their old numbers. `test_choice.py` tests that the limit falls. |
| The property test of credit is deleted with its class | Floods test the agent's bounds, more strictly for near workers. `test_refusal_deadline.py` still requires refusals in time from far workers. |
| A second reconnect with one cursor continues, and a lost answer is remembered for 120 s | A client may have missed the first continuation. The repeated one passes through admission, but a cursor no longer bounds the work to one continuation. |
| A frozen router releases its claims at once | The ledger does so after 2 s. These tests do not cover a reconnect within that time. A new test covers it for a running answer. |
| The simulated clients and `run_call` have a path that is known to be fast | No scenario sends `new.acknowledge`. Only `tests/client` covers it. |
| The revocation model has no servers that ignore revocations | 0.3.0 knows them, and is the oldest release that may share a cluster. |
| A forged backup on an agent no longer causes a fence | An agent's checkpoint no longer vouches for a store at all, which is stricter. An accepted forgery would still halt the ledger and fail the test. |
| `benchmarks/scenarios/worker-kill.yaml` has 1,600 streams instead of 2,900 | That is the load for which a worker is now sized. It is an easier workload, and meets the 1 s pause that the old one [missed](reconnects.md#a-worker-killed-at-its-rated-load) in an invalid run. Both results are recorded. |
| `check_profile.py` asks for 8 tokens/s instead of 15, with shorter requests | These are the profiler's inputs for a CPU. The check [still fails](../decisions/profiler.md), and says so. |

bac8a1f is sound. Both tests keep their assertions, and now wait for the state that they had assumed.
The expected failures hangs-2, zones-1, records-3, fleet-lead-unreachable-quota, loads-2, loads-4, prefills-3, -5, -6 and known-1 lost only their marks.
checks-4 moved to `test_moved_answers.py`. The fake replicas of `test_small_fleet_fairness.py` now report client shares, as agents do, and it fails without them.

### The checker and the clients

- **The judge merges token events before it decodes them.** 24,000 bodies with random byte edits, lost, repeated or cut events got the same judgement with and without that. 17,209 of them were merged.
- **A lost router counts once,** although each host records the fault. A second fault of that router before the first one ends is no longer scored by itself.
- **The [independent check](independent-check-slow-paths.md) accepts a continuation after a stripped newline.** That is sound: it accepts only the checksum model's exact continuation of the client's text.
- **Weighted clients on several hosts** do not flatter the product. Each router's expected share is still that of its weight, and each turn of a conversation draws its router anew.
  A random choice is less even than a round robin, and each host sees a router's return later. They differ from a load balancer in two ways:
  - A retry returns to its first router as often as the weights allow, and so always while they are equal.
  - A forwarded request's time between the two generators counts neither as latency nor as schedule lag. It is the harness's time, but nothing measures it.

  As with static clients, a first attempt's stream does not cross a network between hosts. So these runs say nothing about a router host's packet limit toward its clients.

### Failures by chance

The new and changed tests with sockets or processes ran at idle priority on six workers, at a load of 60 to 100 on 32 cores.
One set of 737 tests ran six times, another of 278 four times, and `test_all_clouds.py` three times. The scenario tests and the other Kubernetes tests did not run.
The first failure below is from those runs. The others are from two runs of the whole suite.

| Test | Cause | Fix |
| --- | --- | --- |
| A second service as the overflow endpoint | The product: [an answer exceeded its token limit](../bugs/engines/overflow-uncounted-tokens.md). | Fixed, and the test is unchanged. |
| The static provider's lost reply | A stall of over 3 s times out the connections to hosts in the test's own process. An injected stall gave the same error and log. | The test's connect timeout is 60 s. |
| A router exited at its start in `test_static_stability.py` | Probably an empty configuration: each launch truncated and rewrote that file while the routers started. Its log is lost, and it was not reproduced. | The file is replaced atomically. |

`test_reference_cycles.py` passed all six runs. Its `gc.freeze()` excludes only the objects of earlier tests.

Two changes came from checkers themselves, and were read by someone else. The second independent pass raised its wait for `spotmesh apply` from 120 s to 220 s:
the region still had machines until 169 s, so each earlier refusal was the documented one, and no promise bounds that wait. The recount of an overflow endpoint's prefix (67451bd) was read without a finding.

## Third review

A model reviewer that wrote none of the changes read the altered lines of the existing tests, their support code, `sim/check` and `sim/traffic`
from 84e7ed38 to 27562548. It read the new tests with sockets or processes, and searched the others for clocks and unseeded randomness.
No existing scenario file and no validity limit changed.

### Weaker without a sufficient reason, and restored

The product passed each test as it now stands.

| Test | What was lost | Now |
| --- | --- | --- |
| The reconnect model | Its floor fell from 10,000 states to 5,000, for one case with 6,842. Each mode had 400 random runs instead of 1,000. | That case has two events, and the floor is 10,000. Each of the four modes has 1,000 runs. |
| `test_transport_presents_its_receipt_at_the_next_router` | It compared the answer's length. The deleted test of a paused replica compared the text. | It compares the text. |
| `test_answer_that_cannot_commit_completes_at_another_router` | Both cases accepted a cut or a 503. | An isolated router must send a retryable 503, and the other one must cut the response. |
| `test_sleeping_engine.py` | Its fake generation decides which tokens keep their times. With a real `needs_single_tokens` that was always false, `test_playout.py` passed too. | A new test there fails with that mutation. |

### Weaker for a sound reason

| Change | Reason, and what is no longer caught |
| --- | --- |
| The tests and model variants of consent and acknowledgments are deleted | So are those mechanisms. For a caller's ID, the model's recovery is stricter: it may use no replica. It no longer checks recovery for a transport's own ID, which the transport replaces. `tests/client` tests that. No exhaustive case in the tests has a replay. |
| Chain checker: a chain may fail without a fault | Only if its last exchange got 409, and another attempt of that ID, sent before the chain ended, has the marker. Five near misses still fail. |
| A simulated client drops the checkpoints of a whole response before the transport parses it | Only a reconnect reads them, and a cut response keeps them. A property test requires the same judgement. |
| The status test with a router of an earlier release is deleted | 0.3.0 sends the field that this router lacked. |
| The harness sizes a worker for 1,600 streams instead of 3,000 | That is the documented size. The short scenarios have at most 400 streams, so this does not affect them. A large run without a hosts file's worker counts gets more workers, and cannot be compared with an earlier one. |

The changes in `tests/controller` keep their assertions. `test_table.py` awaits 500 writes instead of one.

### The generator

- **Polling every 5 ms instead of 2** applies from 300 streams on. It can only add to a measured TTFT or schedule lag, and the validity limits are unchanged.
  It adds an error of up to 5 ms to a gap, in either direction, so a gap of 254 ms can pass and one of 246 ms can fail. A stall is still recorded only from 20 ms on.
- **Chunks without a token at the end of a read no longer count as a gap.** In 200,000 random sequences of arrivals, no longest gap was underestimated.
  That assumes that each arrival has a whole chunk. A socket that is silent for 0.2 s is read anyway.
- **Timeouts** are checked as often as before, on a list that looks 0.5 s ahead.

### A blocked event loop

The five older changes above have their verdicts. A blocking call of 20 ms in `Stream.write_output` fails `test_blocking_calls.py`.
One in `Dispatcher.run_tick` did not, so that file now tests the tick too. It does not cover requests with an ID, or the worker's reports and sweeps.

### Failures by chance

No test failed. So few runs find only frequent failures.

| Condition | Runs |
| --- | --- |
| The process tree stopped for half of the time, in stalls from 20 ms up to 1 to 2.5 s | The tutorial twice. Once each: receipts, key limits, residency, moved answers, forwarding, confirmations, usage under faults, affinity, election, the slot table, peer weights, the isolated worker, and the changed tests of reconnection, HAProxy and the dashboard. |
| Two cores with two busy loops, at a host load of up to 140 | Twice: receipts, key limits, blocking calls, and 21 tests of moved answers and reconnection. Once: residency, forwarding, peer weights, the isolated worker, usage under faults, the tutorial and HAProxy's idle connection. |

The reviewer's own timeout of 170 s ended four further runs, and the first one before it reached the dashboard. In one, the tutorial's script
went on and finished after 197 s. Its limit is 240 s.

Reading found two timing assumptions:

| Test | Assumption | Fix |
| --- | --- | --- |
| `test_claims_of_a_stopped_standby_end` | The timeout was 0.3 s. A claim needs two messages within it, and a probe comes every 0.5 s, so the claim also ended if the standby ran. | It uses the real 3 s. |
| HAProxy's idle connection | A router passed its health check at the instant of the second request. | Any reply on the same connection shows that it stayed open. The test then waits for a 200. |

## Fourth review

A model reviewer that wrote none of the changes read the altered lines of the existing tests from 2fe8497a to 87658441, and the router's, ledger's and
transports' changes from a4a66d73 on. It did not read the changes to the placement policy. No checker and no short scenario changed, and no test needed restoring.

| Change | Verdict |
| --- | --- |
| The test of an end that is too large for a receipt is deleted | So is that fallback. `test_receipt_parts.py` has both of its sizes, and requires a receipt for each. |
| The reconnect model | Stricter. A client that holds a part counts as complete, and its existing bounds are unchanged. |
| `test_live_changes.py` has a canary between its faults | It keeps every assertion and fault. The killed processes stay down for longer. |
| `worker-kill.yaml` | Only its comment changed. It now asks for one surviving worker instead of two, which is harder. |
| `test_known_issues.py` | Stricter. Every entry with an ID needs a test. |

The other edits add cases, or follow an interface.

### The product

**One bug: a finished stream never got its receipt.** It had its head, and waited for a forwarded claim. A late `IN_PROGRESS` cleared the wait without
ending it, so the timeout did nothing either, and the client got only heartbeats. That needed a TTFT target above 3 s, or a shard that began to forward
within the target. The bug was never released. Both verdicts now take one path (dffafa39), and `test_late_claims.py` fails without that.

Reading found no way to complete an ID twice, truncate an answer, leak a prompt or secret, or break an upgrade:

| Change | Why it is safe |
| --- | --- |
| Late claim verdicts | Only a commit's grant leads to a marker, as before. |
| Several receipts | Each part needs the grant. A transport releases the parts only with the last reply. |
| The writer's handover | It only decides who tries the compare. Its keys sort after the head. A standby of 0.3.0 makes no offer, and a worker of 0.3.0 follows the latest head. |
| Parsed fields in the cursor | The cursor is encrypted, and bound to the body and the API key. 0.3.0 has no cursors. |
| A rejection after the head, and moves off slow replicas | The stall timeout and the limit of two moves still bound them. |
| Secrets for workers | They pass through pipes and a socket pair, and never through arguments, the environment or a disk. |

One suspicion was not tested. The secrets are now among a worker's start arguments, and a write of over 64 KiB waits for the worker to read it.
With a CA file of that size, a worker that dies during its imports would probably block its supervisor.

### Failures by chance

Stalls of the whole process found nothing. A pause of 2.5 s after each `wait_until()`, during which the servers keep running, found two timing assumptions.
In both, the scripted engine's silence between two steps counted as a stall. `expect_silence()` does not prevent that directly after a token, since the next sample resets it.

| Test | Effect | Fix |
| --- | --- | --- |
| `test_canary_reconnection.py` | The router moved the stream, so the engines had four requests instead of two. | Rated figures at which no pause is a stall. The assertions are unchanged. |
| `test_late_claims.py` | The second stream never began on the only replica. | The same. |

No test failed in these runs, at a host load of 10 to 80:

| Tests | Runs |
| --- | --- |
| 87 new or changed cases, most with sockets or processes, on one core, with stalls of 20 ms to 2 s | 10 |
| 80 cases in virtual time, each run with another hash seed | 10 |

The LiteLLM test did not run, since it is skipped without that program.
