# voters-1: a hanging majority of a full fleet was kept beside a healthy successor

**Found by.** An independent model tester, on real processes. It was a regression of the fix of [hangs-2](hangs-2-shared-long-hangs.md).

**Symptom.** With a floor of 4 and `max_replicas` 5, the four old engines hung for 8 s in every 18 s. One healthy successor filled the fleet, and none was replaced.

**Cause.** Hangs counted as shared if over three quarters of the engines had them, even if the others were exactly the new ones.

**Fix.** If the newest replica that has been ready for 40 s has had no long hang, an engine whose long hangs have continued for 40 s gives up its slot, at the usual rate.
The records show which is newest, so this survives a change of leader.

**Test.** `test_hanging_majority_of_a_full_fleet_is_replaced_once_a_successor_works` in `tests/controller/test_replacement.py`, and the test after it.

**Cost.** If a shared fault spares the newest replica by chance, engines are terminated until a newer one hangs too.
