# At the end of a rollout, draining replicas took no resumes

**Found.** An independent model tester found it. The death of one old replica, or a partition of 6 s, ended its answers beside
healthy ones of the same revision.

**Cause.** Resumes used only ready links, and a closed link to a draining replica was not dialed again.

**Fix.** If no ready replica has the revision, a draining one continues the answer. A lost link to one is dialed again for
`stall_timeout_s`. That alone did not pass the partition: the agents dropped their streams with the link, and the controller terminated the drained
machines before the route returned. So a draining agent that has lost streams reports one for the same time. With a worker stopped for 7 s at the
end of a rollout, 8 of 8 answers then completed, and none at ce442ee.

**Test.** `test_answer_continues_on_a_draining_replica_of_its_revision` in `tests/router/test_resume.py`.

**Cost.** A drain may last one answer, or `stall_timeout_s`, longer.
