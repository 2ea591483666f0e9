# fleet-12: a leader cut off from a router drained its replicas

An independent model tester found it on ce442ee. After 210 s the fleet had fallen from 14 to 2 replicas, and 79% of requests were
refused.

**Cause.** Demand forgot a silent router after 120 s, and leadership ignored routers.

**Fix.** While a router is silent, the estimate does not fall if replicas have over 5% more open requests than the other routers
report, or if a ready replica is silent. A controller without an earlier estimate holds the stored forecast. The leader also steps
down for a standby that reaches more routers (see fleet-16).

**Test.** The first two tests of tests/controller/test_silent_routers.py.

**Rejected.** Both by reasoning. Adding the replicas' streams to the demand: they include flex streams, which would buy machines.
Holding the estimate whenever a router is silent: a dead router would prevent every scale-in.

**Cost.** A fall in demand during such a partition is followed only after it.
