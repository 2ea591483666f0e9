# Review of the changed tests and checkers for 0.4.1

An independent model, which wrote none of the changes, reviewed them. It read every removed or altered line in `tests`, `src/spotmesh/sim` and `docs`
from a0c583fa to ca9d55b3, and the new test files. No benchmark, example or scenario file changed.

## Weaker without need, and restored

The product passes each restored test.

| Test | What was lost |
| --- | --- |
| `test_mistyped_limit_revokes_its_key` | The other key moved behind the mistyped line, so nothing showed that the preceding key survives. Both orders now run. |
| `test_arguments_that_are_not_json_pass_only_in_the_engines_uncut_answer` | Only half of the removed `messages` case asserted the bug. The half with a cut is back. |
| `test_worker_that_starts_while_one_shard_is_down_uses_the_other` | It polled in both cases. Without a restart, the shard must again be available at once. |
| `test_child_that_restored_records_hid_halts_...` | It no longer checked that the parent stays active. |
| `test_bad_input_is_named` | Its text file had shrunk to one line. |

## Changed for a sufficient reason

| Test or check | Change | Verdict |
| --- | --- | --- |
| `sim/check`, `tests/audit` | Fewer faults excuse a request, and a logged traceback or an unplanned exit fails a run. The audit has a new case, with more checks. | Stricter. No limit changed. The judge still accepts the usage that 0.4.0 reports after a continuation. |
| `sim/engine*.py` | A continued answer counts as the tokens that were generated. | Only the reported usage changes, and no timing. |
| `sim/traffic/resumption.py` | It follows the transport's new router pool. | Same workload. |
| Expected failures | Each names its exception, and more are strict. Those of fixed bugs pass with their assertions. | Stricter. Partial fixes keep a failing case. |
| Usage in `test_reconnection.py`, `test_continuation_usage.py`, `test_typed_apis.py` | The client's text counts as output. | They asserted billing-9. The counts are now exact. |
| Expiry in `test_reconnection.py`, `test_receipts.py` | An hour-old cursor or receipt no longer gets 410. | They asserted the cause of geo-7. Forged and foreign ones still do. |
| `test_reattached_stream_takes_the_claim_...` | Rated figures under which no delay is a stall. | **Timing changed.** It failed under load on 0.4.0 too, and its subject is the claim. Same fault and assertions. |
| Grace period in `test_retention.py` | Up to 75 s, for more kinds of answer. | **Limits changed**, with transport-7. Both bounds are still exact. |
| `test_late_claims.py`, `test_peer_sockets.py` | An earlier stub, and a wait of 10 ms. | Same assertions. |
| `test_repeatable_stream_that_passes_through_...` | Removed. | It forbade the fix of known-29. `test_opaque_replay.py` checks each cut with random groupings. |
| `test_split_tokens.py`, `test_parser_probe.py` | Two tests lost `tools`, and one error became a completion. | The old cases can no longer occur, which new cases show. The errors remain tested. |
| Recordings, `recorded_server.py`, `test_recorded_engines.py` | 17 more replies. A one-token request borrows the reply to its prompt. | All earlier replies are identical. No recording tests that request or the two thinking probes. |
| `test_overflow.py` | An endpoint without `cache_salt` needs `allow_shared_cache`. | It relied on carried-14. |
| `test_recover_command.py`, `test_restore.py` | The discard leaves IDs at the parent. The removal is real. | The first asserted shards-6. Both check more. |
| `test_shard_is_available_alone_...` | Shard 0 starts once first. | A new service now needs it. Same assertions. |
| `test_stored_data.py` | A checkpoint's stored fields are a prefix of the decoded ones. | It still detects a lost field. |
| `test_dashboard.py` | A selected cell no longer outlives its router. | It asserted dashboard-15. |
| `test_usage_under_faults.py` | It counts damaged lines through another call. | As strict. Same faults and seed. |
| Fake market and world | Reservations have a size, and controllers can be reconfigured. | Closer to the product. |
| `test_reload.py` | The reload adds an authority instead of replacing it. | A replacement is now refused, which a new test checks. |
| `test_failed_secondary_call_hides_no_running_instance` | It lists through a new provider. | Only that one still makes the failing call. |

## Promises of 0.4.0 that the manual now narrows

All but one are the cost of a fix.

| 0.4.0 | Now | Fix |
| --- | --- | --- |
| A dead client's generation stops in 3 to 4 s, and a closed stream's at once. | Up to 75 s. A close at the start or after a move takes 3 to 4 s. | transport-7, cuts-1 |
| Cursors and receipts are valid for an hour. | They never expire. | geo-7 |
| A removed key is refused within 1 s. | Its receipts and reattachments work for an hour. | billing-19 |
| One request can break four engines. | Seven, if each only pauses and recovers. | known-31 |
| An engine's 500 is tried on one more replica. | On two, after its prefill. | loads-7 |
| A stream leaves a stalled replica after about 1.1 s. | After `stall_timeout_s` if it needs a replay. | dialects-5, known-29 |
| A usage buffer holds about 30,000 records. | About 25,000, and then totals per key. | reported-3, carried-4 |
| On EC2, the agent starts again after a reboot. | After a crash. An orderly reboot replaces the instance. | None: clouds-4 is open |
| An empty ledger starts as a new service. | It first waits for an etcd control store, and for every shard's store. | shards-1, shards-4 |

## Chance failures

Every new test asserts something, or runs a checker that does. `test_new_request_waits_only_for_the_callers_pool_timeout` had 0.2 s to get a freed connection, and now has 60 s.
That was found by reading.

- 444 tests of the client, router, runtime and agent, most of them new and in real time, had no failure with 12 workers on 4 shared cores.
- 343 of them had none while their processes were stopped for 0.1 to 0.7 s about once a second.
- Six newly strict expected failures in real time failed as expected in 8 of 8 runs, 4 of them with those stops.
- The older `test_stream_of_a_frozen_router_ends[1-2s-haproxy]` timed out in 1 of the 4 runs with stops. It was not traced, and is unchanged.
