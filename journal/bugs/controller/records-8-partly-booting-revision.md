# records-8: a revision that booted in one region was launched everywhere

An independent model tester found it at e2c5e91, on real processes. The new weights existed only in a region that sold 4 machines, and the
floor of 6 was still missed after 385 s.

**Cause.** One serving replica of the new revision ended the fallback. The old revision was launched only for a missing region.

**Fix.** The rollout is also suspended while the floor or the demand lacks ready replicas, and two machines of the new revision have failed
where the old one has not. Its proven replicas still count. It continues once the shortage ends.

**Test.** `test_old_revision_restores_the_fleet_while_the_new_one_boots_in_one_small_region` in tests/controller/test_floor_recovery.py.

**Cost.** Those machines are replaced again later. Once no old replica serves and the new ones span `min_regions`, the old revision is not launched again.
