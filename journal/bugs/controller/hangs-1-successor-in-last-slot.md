# hangs-1: a successor in the last slot was bought again and again

**Found by.** An independent model tester. It was a regression of 3972842.

**Symptom.** If the successor of a briefly hanging engine filled `max_replicas`, it was retired as surplus and bought again, about once a minute.

**Cause.** A full fleet counts such an engine again. That made its successor surplus, and the freed slot made the engine missing again.

**Fix.** When the engine counts again, its hang is forgotten, so only a new long hang starts a successor. It counts from the next pass, which judges
its other faults as usual.

**Test.** `tests/controller/test_replacement.py`, `test_successor_in_the_last_slot_is_not_bought_again_and_again`.

**Cost.** One needless launch remains.
