# fleet-15: an engine that could not restart got its successor late

An independent model tester found it on ce442ee. At a load time of 70 s, the floor returned after 169 s instead of 130 s.

**Cause.** A restart counted as capacity until it was overdue.

**Fix.** A replica whose engine has been restarting for 5 s gets a successor, which is cancelled if the restart works. Waiting for
the restart's error, as suggested, would miss the bound whenever it fails late in the load.

**Test.** `test_engine_that_cannot_restart_gets_its_successor_at_once` in tests/controller/test_floor_recovery.py.

**Cost.** Each engine restart pays for one more machine until 10 s after it ends.
