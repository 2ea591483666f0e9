# known-27: silent machines held the slots of a full fleet

The project's own documents listed it: at `max_replicas`, a silent machine kept its slot for 300 s, or an hour. A simulated fleet
reproduced it.

**Cause.** The timeouts that protect a machine which may still serve applied whatever the routers reported.

**Fix.** After 45 s such machines are terminated if their successors need the slots, every configured router reports, and none
reaches more replicas than the controller hears. The rate limit applies above the floor. The entry's other half has no fix: after
a loss beyond the reserve, a new replica needs a load time, and no finite reserve covers every loss.

**Test.** `test_silent_replicas_give_up_their_slots_at_max_replicas_unless_they_serve` in tests/controller/test_floor_recovery.py.

**Cost.** A full fleet loses such machines in a partition of over 45 s. While a router is silent too, the long timeouts still
apply, because it may be using them.
