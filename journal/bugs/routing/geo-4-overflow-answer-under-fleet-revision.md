# geo-4: answers of the overflow endpoint were recorded under the fleet's revision

**Found.** An independent model tester found `revision: "1"` in the records of answers that only the endpoint had generated.

**Cause.** The search for a target gave the stream a revision of the fleet, before it knew whether the stream would move.

**Fix.** The search changes nothing. An overflow answer prefers its assigned revision, and may continue on any other that has room.

**Test.** `test_search_for_a_target_leaves_an_overflow_answer_under_its_own_revision` in `tests/router/dispatch/test_targets.py`. The tester's script passes.
