# goals-6: beside a broken static host, a bad revision kept a working host idle

An independent model tester found this regression of [the fix of hosts-5](hosts-4-5-stopped-or-broken-host.md), on real processes (4 of 5 runs). It never reached a release.
The host that was freed for the bad revision was not back after 170 s, and 11% of the requests got 429.

**Cause.** The old revision's launch went to the broken host. That failure put the whole reservation into a backoff of up to 300 s.

**Fix.** The old revision has no backoff in a reservation where another revision has failed, while two or more machines there have no working replica.

**Cost.** The tester's script passes, but still had 74 s with a replica less, and 33 of 683 requests refused. 0.4.0 lost nothing in this case, but could never roll out a good revision beside
a broken host. Only a working host can tell the two cases apart. Keeping failures per host would shorten the gap, and was not built.

**Test.** `test_host_that_a_bad_revision_took_returns_beside_a_broken_one` in tests/controller/health/test_static_hosts.py.
