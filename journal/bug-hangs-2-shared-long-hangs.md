# hangs-2: long hangs that all engines share cause endless launches (open)

**Found by.** An independent model tester.

**Symptom.** With every engine hanging for 8 s in every 18 s, a floor of 3 and `max_replicas` 6, the controller launched 17 to 20 machines in 190 s.

**Cause.** Each hang of over 5 s starts successors. They fill the fleet, the hanging engines count again, and the successors are retired.

**Attempts.** In 400 s of virtual time, bf54ba4 used 20 machines and terminated 14. 3972842 used 82, and the fix of hangs-1 uses 69, with no
termination. Comparing with the peers in a fleet that is not full changed nothing. Left to try: do not count the fleet as full because of the engines' own successors.

**Test.** `test_long_hangs_that_all_engines_share_replace_each_at_most_once` in `tests/controller/test_replacement.py` is expected to fail.
