# zones-6: a rollout that booted in one cloud gave up the reserve for that cloud's loss

An independent model tester found it on real processes, without a fault. 4 of 5 replicas ended in one cloud, at a floor of 4.

**Cause.** The exception that lets a cordon end the reserve applied to every region in backoff. The fallback of records-8 ignored the reserve.

**Fix.** The exception applies only to cordoned regions, and a missing reserve counts as a shortage for the fallback.

**Test.** `test_revision_that_boots_in_one_cloud_keeps_the_reserve_for_its_loss` in tests/controller/test_floor_recovery.py.

**Cost.** Below `max_replicas`, a rollout now waits for a sold-out cloud if the others cannot hold the reserve.
