# At the end of a rollout, draining replicas took no resumes

**Found.** An independent model tester found it. The death of one old replica, or a partition of 6 s, ended its answers beside
healthy ones of the same revision.

**Cause.** Resumes used only ready links, and a closed link to a draining replica is not dialed again.

**Fix.** If no ready replica has the revision, a linked draining one continues the answer. The partition remains open: it also
needs the directory to list such replicas, and the controller to keep them.

**Test.** `test_answer_continues_on_a_draining_replica_of_its_revision` in `tests/router/test_resume.py`, with an expected failure
for lost links.

**Cost.** A drain may last one answer longer.
