# offers-4: uncounted engine blocks rollout

**Found by.** An independent model tester, who tried to break an earlier fix.

**Symptom.** After one long hang and then brief ones, a replica stayed uncounted and blocked rollouts.

**Cause.** It hung too often to recover, and too little to be retired.

**Fix.** After the timeout it is retired, or counts again in a full fleet.

**Test.** `test_engine_that_never_recovers_fully_from_a_hang_blocks_no_rollout`.

[That fix's entry](records-lead-stalling-engine.md) has the costs and earlier attempts.
