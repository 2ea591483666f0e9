# clouds-3: Compute Engine's quota for filtered lists delayed the fallback and deletions

**Found by** an independent model tester, with a stub that follows Google's documented quota.

**How it showed.** With 20,000 retained operations per zone, a region allows 37 filtered lists a minute. In a stockout, a floor of 60 got its on-demand instances after 147 to 226 s. In a teardown, the last DELETE was sent after 211 s.

**Cause.** Every look-up, deletion and poll began with a filtered list of the zone's operations.

**Fix.** A process keeps the operations that it started, and reads the unfinished ones by name. It lists only if they do not explain the instance's state. The first DELETE reads no operation.

**Cost.** The role gains `compute.zoneOperations.get`. Without it the provider lists as before, after one denied call. A new leader may repeat its predecessor's DELETE once.

**What still lists.** A preempted instance, and one that an earlier leader launched, need a list once they are absent. Under the quota that delays the closing of their records, and a new leader's recognition of a refusal.

**Rejected, without a trial.** One shared list per zone. It needs no permission, but every look-up would wait for the next list.

**Tests.** The four cases of `test_stockout_of_an_own_launch_needs_no_listing_of_operations`, `test_deletion_needs_no_listing_of_operations` and `test_new_leader_lists_operations_only_after_its_deletion_has_finished` fail without the fix.
`test_failed_secondary_call_hides_no_running_instance` now uses a new provider, since the launching one makes no list that could fail.
The tester's stub had no operation names, so a copy adds them and the `get` method. With it, on real processes, the floor had its instances after 12 s, as in the control. A teardown sent all 60 DELETE calls within a second, and no list was rejected.
