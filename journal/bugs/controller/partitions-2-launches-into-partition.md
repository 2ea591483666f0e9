# partitions-2: successors were launched into a partitioned region

An independent model tester found it on ce442ee. The region's API still answered, so it got four rounds of launches. The floor
returned after 144 s instead of 70 s.

**Cause.** A region was judged by its API alone, and looked the emptiest without its silent replicas.

**Fix.** While another region sells, a region whose replicas all fell silent gets one launch at a time, which the policy does not
count until an agent there reports.

**Test.** `test_floor_does_not_wait_for_launches_in_a_silent_region` in tests/controller/test_floor_recovery.py.

**Cost.** If a region's last machine vanishes without closing its link, one needless successor starts elsewhere.
