# mounts-3, mounts-4: routers' clocks after a recovery

**Found by.** An independent model tester.

**Symptom.** One fast router of two made current UUIDv7 IDs get 400, without a reason. And a slow host whose router had more
workers than the correct one still let IDs complete twice.

**Cause.** The watermark was compared with the clock that had raised it. Votes are per worker.

**Fix.** The watermark is compared with the middle of the three clocks, so such IDs get 504 and `/readyz` says why. The limit
of 15 minutes applies whenever the medians disagree. Within it, any one worker raises a recovery's watermark. With that
alone, 1 of 7 runs on overloaded cores still completed the IDs twice, probably because the correct worker linked late. A server
that starts after a recovery now waits up to 10 s for all workers, instead of 2.

**Test.** In `tests/ledger/test_watermark.py`, `test_one_fast_router_of_two_gives_no_final_refusal_after_a_recovery` and
`test_one_correct_worker_protects_a_recovery_on_a_slow_host_with_more_workers`.

**Second fix (mounts-4).** A host more than 15 minutes behind still won with most workers. A worker now names its router,
and each router has one vote. That was not enough if the correct router connected late ([operators-2](operators-2-late-correct-clock.md)),
or if there was none. So the control store's record also holds the latest completed UUIDv7 time, and `recover-ledger` sets the
watermark above it. This needs no clock. On real processes, with every clock 3 hours behind, 10 of 10 IDs completed twice
before, and 0 of 10 after.

**Tests.** In `tests/ledger/test_restore.py`, `test_workers_of_a_slow_router_do_not_outvote_another_router` and
`test_control_store_protects_a_lost_uuid7_from_a_recovery_whose_clocks_are_all_slow`.

**Third fix (mounts-4).** `--discard-log` ignored the record if the store had had no UUIDv7, so that an operator could forget IDs dated far
ahead ([witnesses-3](witnesses-3-repeated-discard.md)). But an ID that is far ahead looks the same as clocks that are all slow, and the command chose
the unsafe reading. It also never read the record of a removed shard. On real processes, with every clock 150 s behind, 10 of 10 IDs completed
twice in each case. The command now always applies the shard's record and those of other layouts. Only `--discard-checkpoint` forgets them.
The test is `test_discarding_the_log_protects_a_uuid7_while_every_clock_is_slow` in `tests/ledger/test_recover_command.py`.

**Costs and limits.** Any fast router lengthens a recovery's refusals by up to 15 minutes. Workers of ce442ee send no name, and
keep a vote each. The remedy for storage-12 needs one more option. The record can lack the last second before a kill. If the control store is
unavailable, the command warns and continues, because it is also the remedy for a shard that waits for that store.

**What no fix can cover.** If the record is lost too and every clock stays slow, the stores and clocks are exactly those of a correct recovery at
the earlier time, after which the same ID would be new and must be served. `test_lost_id_stays_refused_while_every_clock_stays_slow`
is expected to fail.

**After 0.3.0.** That argument holds only for the clocks inside the service. A recovery now waits for [the time by a cloud's API](../../decisions/cold-start.md).
Both expected failures pass once their logs are given that time, and `test_cloud_dates_the_watermark_of_a_service_whose_clocks_are_all_slow` covers the whole path.
