# A restored backup's launches exceeded `max_replicas` (fleet-lead-restored-launches)

**Found by.** An independent model tester, as a lead. It was reproduced in virtual time.

**Symptom.** A backup held two `launching` records that a cloud had throttled. After its restore, a fleet at a `max_replicas` of 4 had 6 machines for 100 s.

**Cause.** A new leader repeated every inherited launch at once, although the fleet had since filled those slots with other machines.

**Fix.** An inherited launch is repeated only after the agents have had time to report, and while the records fit in `max_replicas`. Otherwise a listing resolves it, as during a pause.

**Test.** `test_launching_records_of_an_old_backup_do_not_exceed_max_replicas` in `tests/controller/test_retirements.py`.

**Cost.** A controller that has just started repeats launches up to 3 s later. Records of an old backup's dead machines can delay them until those records close.
