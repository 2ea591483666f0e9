# At the end of a rollout, draining replicas took no resumes

**Found.** An independent model tester found it. The death of one old replica, or a partition of 6 s, ended its answers beside
healthy ones of the same revision.

**Cause.** Resumes used only ready links, and a closed link to a draining replica was not dialed again.

**Fix.** If no ready replica has the revision, a draining one continues the answer. A lost link to one is dialed again for
`stall_timeout_s`.

**Test.** `test_answer_continues_on_a_draining_replica_of_its_revision` in `tests/router/test_resume.py`.

**Cost.** A drain may last one answer longer.

**Open.** The tester's kill passes, but the partition still ends all 24 answers. The agents drop their streams with the link, and the
controller terminates the drained machines before the route returns. The test has an expected failure for this.
