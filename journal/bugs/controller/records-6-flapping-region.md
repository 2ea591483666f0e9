# records-6: a region whose network flapped counted as full capacity

An independent model tester found it at e2c5e91, on real processes. With a region down for 28 of every 38 s, the floor was missed in 56 of 79 samples.

**Cause.** After one loss, a silence under 40 s was taken for an unstable link to the controller, whatever the routers reported.

**Fix.** A silence in which the routers lose the replica too is an outage, and gets a successor after 5 s each time. After a second one within
300 s, the replica does not count until it has had none for 300 s. Once its outages total 45 s, it is retired when its successor serves, or gives
up its slot at `max_replicas`.

**Failed attempt.** With that rule alone, successors were launched in the same region, and each needed two outages of its own. A region that
flaps is now avoided for 300 s, or only probed if `min_regions` needs it.

**Tests.** `test_floor_returns_beside_a_region_whose_network_flaps` and the next test in tests/controller/test_floor_recovery.py.

**Cost.** Two short outages buy successors for up to 300 s. The floor returns a load time after the second outage, since the first return still cancels them.
