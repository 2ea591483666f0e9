# goals-2, goals-3 and goals-5: gaps in this release's fixes

An independent model tester found them on real processes, when it attacked those fixes.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| goals-2 | A canary kept 2 static hosts while the stable revision missed the floor, because the spare host was down. | Free hosts were computed from `replica_count` and the policy's replicas. | Silent and overdue records occupy their hosts. If a reservation refuses a launch while the stable revision is below its target, the canary gives up one host. |
| goals-3 | A host that was removed while it was silent ran on without a record, and survived `teardown`. | The `terminating` directive needs a record, which had closed. | A controller remembers closed slots for a day. It tells such an agent to end, if no listing shows its machine. |
| goals-5 | A store loss in the middle of a change of the admin token lost the applied settings and a rollout. | The agents' backup was verified only with the token file's first line. | Any line verifies it. |

**Rejected for goals-3.** Ending every reporting machine that has no record and no listing would end a whole fleet after a store loss with a wrong account in the file.

**Left.** A controller that started after the record closed does not know the slot, so the agent of goals-3 runs on if all controllers have restarted meanwhile.

**Cost.** About 200 bytes per closed slot for a day, by estimate.

**Tests.** `test_canary_gives_up_a_host_if_the_spare_one_is_down` in tests/controller/test_precedence.py, and the last two of tests/controller/test_reconfiguration.py.
