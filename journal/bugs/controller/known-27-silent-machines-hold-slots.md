# known-27: silent machines held the slots of a full fleet

The project's own documents listed it: at `max_replicas`, a silent machine kept its slot for 300 s, or an hour. A simulated fleet
reproduced it.

**Cause.** The timeouts that protect a machine which may still serve applied whatever the routers reported.

**Fix.** After 45 s such machines are terminated if their successors need the slots, every router of a silent region reports, and none
reaches more replicas than the controller hears. The rate limit applies above the floor. The entry's other half has no fix: after
a loss beyond the reserve, a new replica needs a load time, and no finite reserve covers every loss.

**Test.** `test_silent_replicas_give_up_their_slots_at_max_replicas_unless_they_serve` in tests/controller/test_floor_recovery.py.

**Cost.** A full fleet loses such machines in a partition of over 45 s.

On real processes, with a stopped router in a healthy region, the floor returned after 60 s. At e2c5e91 it had not after 90 s.

**Open.** At first, any silent router kept the long timeouts, even one that had been stopped in a healthy region
(`test_silent_router_protects_silent_replicas_only_if_its_region_is_silent`). They still apply while no router reports, or one is silent together
with its region. A partition in which those replicas serve that router's clients gives the controller the same inputs as their death, so any rule
that frees the slots ends a serving region. That case is an expected failure in the same file.
