# commits-2: watches stayed on a leader whose disk hung

**Found by.** An independent model tester.

**Symptom.** With the control store's leader frozen, routers and controllers saw no new slot records. After the replicas
died, every request got 503 until the thaw.

**Cause.** The hung etcd answers a watch's progress requests, so the watch never looked slow, and the fix of disks-4 did
not apply.

**Fix.** Before each progress request, the member must serve a linearizable read.

**Test.** `tests/store/test_etcd_failover.py`, `test_idle_watch_leaves_a_member_that_answers_only_progress_requests`.

**Cost.** Two small reads per second and idle watch. An idle watch starts to look for a new leader 0.4 s later.
