# fleet-6: an engine in a crash loop was never replaced

An independent model tester found it on ce442ee. One such engine kept the fleet below its floor in 112 of 120 samples. A revision
that crashed 1 s after each load replaced every healthy replica.

**Cause.** Each change between `ready` and `loading` reset the slot's timeout, and a replica justified a retirement from its first
`ready` report.

**Fix.** Every controller counts each engine's failures. One within 10 s of a load, or a second within 300 s, is a failed boot,
and the second also replaces the slot. Only proven replicas pass the [retirement gate](../../decisions/retirement-gate.md). After two early
failures a revision must work twice as long as they did, so that one which crashes after a minute is suspended too.

**Test.** `test_engine_in_a_crash_loop_is_replaced` and `test_revision_that_crashes_after_its_load_suspends_the_rollout` in
tests/controller/test_floor_recovery.py.

**Cost.** A rollout's step takes up to 10 s longer. A revision whose first crash comes after more than 10 s still displaces the
old replicas of the steps before that crash.
