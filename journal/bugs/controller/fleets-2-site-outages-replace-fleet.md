# fleets-2: two outages of the controllers' own site bought a second fleet

An independent model tester found this regression at bf54ba4, on real processes. 7 machines were launched for a healthy fleet of 6, which was then retired.

**Cause.** The router shared the controllers' fault, so it confirmed the silence, and every replica was recorded as flapping.

**Fix.** A silence is an outage of the replica only while other agents have been reporting for 5 s. The delay covers the agents' reconnection.

**Test.** `test_two_outages_of_the_controllers_own_site_replace_no_replica` in tests/controller/test_floor_recovery.py.

**Left.** The tester's script still counted 10 launches, but the fleet ended as it began, with no replica retired as flapping. Those launches start 20 s into any
outage of the site, as documented, because the whole fleet's death looks the same. They take effect if the network returns before the calls are given up, and are
retired once the old agents report. The last test of tests/controller/test_floor_recovery.py shows this, and is expected to fail.

**Cost.** If the whole fleet is in one flapping region, an outage is recorded only once a successor elsewhere reports, after about 25 s.
