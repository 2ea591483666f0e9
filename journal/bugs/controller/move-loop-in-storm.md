# A move was launched and cancelled in every pass while a storm was suspected

**Symptom.** A live run with one reclaim launched 278 machines. Seven times a second, the policy launched a successor for a move, and retired it 40 ms later as above the target.

**Cause.** While a storm is suspected, scale-in cancels every load above the tolerated size. Moves did not check that condition, and their successors are such loads.
The offline simulator plans only every 15 s and rarely moves during a storm, so it showed nothing.

**Fix.** Both use one predicate, and no move starts while loads are being cancelled.

**Test.** `tests/policy/test_storm.py::test_no_move_is_launched_and_cancelled_while_a_storm_is_suspected`.
