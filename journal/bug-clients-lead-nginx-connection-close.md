# Behind nginx, Node's SDKs could take a cut answer for a whole one

**Found.** An independent model tester noted it as a lead. It repeated with Node 20 and nginx 1.22: on a connection's last
request, neither SDK raised when the worker was killed.

**Cause.** After `Connection: close`, Node's `fetch` ignores a missing last chunk. nginx sends it on the 1,000th request, after an
hour, and during a reload.

**Fix.** The deployment guide gives nginx settings without those limits, and HAProxy's configuration omits the header in a reload.
Both SDKs then raised directly, behind nginx, and behind HAProxy with and without a soft stop (one run each). One case is open: a
request that nginx received before a reload and answered after it, if its router then fails.

**Test.** `tests/deploy/test_proxy_endings.py`, with an expected failure for nginx's reload.

**Cost.** nginx no longer recycles clients' connections.
