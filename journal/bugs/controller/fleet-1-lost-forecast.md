# fleet-1: a leader without the policy's state drained a busy fleet

An independent model tester found it on ce442ee. After a store loss, 12 of 15 busy replicas were terminated, and 7 of 11 after a
change of `policy.name`. Another model tester showed the same after the restore of an old backup (procedures-8).

**Cause.** The first demand sample enabled scale-in, but the forecast stayed at `initial_replicas`, or the backup's value, until a
bucket was complete. A rollout did not wait for a sample at all.

**Fix.** A policy's first sample raises the forecast at once. The [retirement gate](../../decisions/retirement-gate.md) keeps an inherited fleet's
size while its traffic is unmeasured, and then lets it fall by 25% over one load time.

**Failed attempts.** The gate first blocked every retirement under unmeasured traffic, and took the term's own first launches for
an inherited fleet. Rollouts of a new service stalled, and needless successors could not be cancelled.

**Test.** The first three tests of tests/controller/test_retirements.py.

**Cost.** After a failover, scale-in can wait up to 120 s plus one load time.
