# fleet-lead-forgotten-flapping: a new leader retired the successors of a flapping region

An independent model tester suspected it from the code.
On real processes, the third outage left 4 replicas of a floor of 6, and now leaves 6.

**Cause.** The history of outages belonged to the term. The next leader counted the flapping replicas again, took their successors for surplus, and missed
the floor in the next outage.

**Fix.** The leader's summary stores which replicas and regions flap, and the time of their last outage. Earlier releases ignore the two new fields.

**A second cause.** The first run of that fix on real processes still had only 5 of 6 replicas in the third outage. A replica that had started between
the region's first two outages had seen only one, and counted. Letting one outage suffice failed too, on a probe that was launched during the second outage.
Now no replica counts that was launched before its region's last repeated outage. Later ones do, because a fleet whose regions all flap would otherwise be replaced without end.

**Tests.** `test_new_leader_keeps_the_successors_of_a_flapping_region` and the test before it in tests/controller/test_floor_recovery.py.

**Cost.** Single outages and durations are not stored, because two leaders would count an outage that spans their terms twice. A new leader therefore needs
another 45 s of outages before it retires a flapping replica.
