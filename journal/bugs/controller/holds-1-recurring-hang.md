# holds-1: an engine that hung every minute was kept, and healthy replicas were retired

**Found by.** An independent model tester, on real processes.

**Symptom.** One engine hung for 13 s in every 60 s. Its successor loaded, a healthy replica was retired as surplus, and the next hang missed the floor again.

**Cause.** A hang was forgotten after 15 s, and the policy's choice of surplus does not see hung time.

**Fix.** After a second hang of 5 s within 5 minutes, the replica is replaced like a slow one: it serves until the others meet the target, and is then drained.
This is rate-limited, needs a [free slot](voters-3-drain-without-successor.md), and applies only while at most half of the engines have had such a hang, because successors would share a common fault.

**Test.** `test_engine_with_recurring_long_hangs_is_replaced_instead_of_a_healthy_one` in `tests/controller/test_replacement.py`, and the test after it.
The tester's script now shows one launch, the faulty machine retired, and no late miss of the floor.

**Cost.** An engine that requests hang twice in 5 minutes is replaced, although a new one would do no better. A new leader counts the hangs from zero.
