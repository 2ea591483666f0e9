# fleet-lead-old-backup-forecast: a restart on an old backup retired needed replicas

An independent model tester suspected it from the code, and a simulated fleet reproduced it. With the baseline policies, 12 replicas fell to 10
at a measured demand of 11.5.

**Cause.** The backup held a few buckets of low demand. The step to the new ones was taken for noise, so the fitted level lay far below them.

**Fix.** Restored buckets are discarded if the first new sample comes over half a fit timescale after them.

**Test.** `test_restart_on_an_old_backup_keeps_a_busy_fleet` in tests/controller/test_retirements.py.

**Cost.** After such a gap, a trend is estimated anew.
