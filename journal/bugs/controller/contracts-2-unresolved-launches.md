# contracts-2: launches that failed with status 500 held their slots forever

An independent model tester found it on ce442ee. They filled `max_replicas`, so the floor was missed and `teardown` timed out.

**Cause.** An unknown outcome was replayed without a limit, and each replay made the slot uncertain again.
`InsufficientVolumeCapacity` was not mapped.

**Fix.** Replays end after 20 s if the region has complete listings, and the slot closes once a listing 20 s after the last call
lacks its machine. Its ID is never sent again, and a machine that appears later is adopted. When it closes, the backoff of the
failing offerings restarts, so that the slot goes elsewhere. Every `Insufficient*Capacity` code is a stockout.

**Test.** The first four tests of tests/controller/test_launch_failures.py.

**Cost.** At `max_replicas`, each newly failing region holds its slots for about 42 s.
