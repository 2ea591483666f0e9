# fleets-6: while a router was stopped, an unreachable zone counted as ready

An independent model tester found it at bf54ba4, on real processes. Status was `healthy` with 6 ready replicas, of which routers reached 5.

**Cause.** A missing link was evidence only while every router served, because the stopped one may have the replica's home worker.

**Fix.** A worker dials further replicas until it has 32 links. While fewer replicas than that have any link, every worker has therefore dialed all of them.

**Tests.** The two that end in `must_dial_it`, in tests/controller/test_unreachable_zones.py.

**Cost.** In a larger fleet, such a zone still counts until every configured router serves, and status warns of it.
