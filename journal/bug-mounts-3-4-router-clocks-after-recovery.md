# mounts-3, mounts-4: routers' clocks after a recovery (partly open)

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

**Costs and limits.** Any fast worker lengthens a recovery's refusals by up to 15 minutes. A host that is further behind, and
runs the command, the ledger and most workers, still wins: a worker does not tell the ledger its router, and without the limit
one wrong clock could stop a shard for years. `test_one_correct_worker_protects_a_recovery_on_a_host_that_is_hours_behind` is
expected to fail.
