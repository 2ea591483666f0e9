# A restored backup's launches exceeded `max_replicas` (fleet-lead-restored-launches)

**Found by.** An independent model tester, as a lead. It was reproduced in virtual time.

**Symptom.** A backup held two `launching` records that a cloud had throttled. After its restore, a fleet at a `max_replicas` of 4 had 6 machines for 100 s.

**Cause.** A new leader repeated every inherited launch at once, although the fleet had since filled those slots with other machines.

**Fix.** An inherited launch is repeated only after the agents have had time to report, and while the records fit in `max_replicas`. Otherwise a listing resolves it, as during a pause.

**Test.** `test_launching_records_of_an_old_backup_do_not_exceed_max_replicas` in `tests/controller/test_retirements.py`.

**Cost.** A controller that has just started repeats launches up to 3 s later. Records of an old backup's dead machines can delay them until those records close.

## A launch whose token had expired

Another model tester suspected that such a launch could create a second machine for its slot, once the cloud has forgotten the token. In virtual time it did.
An inherited launch that is over an hour old is now never sent (`test_old_backup_does_not_repeat_a_launch_whose_token_has_expired`).
It keeps its slot until its region has a complete listing, for at least 20 s.
