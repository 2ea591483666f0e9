# A store with a large database restarted without end

**Found by.** An independent model tester listed the lead. The maintainers tried it on real processes.

With 2.6 GB in three members, a follower's rejoin, the leader's, a restart of all members, `recover-store` and a restored backup each finished, in 55 to 164 s
on crowded cores. Two steps ran into the same limit: supervisors stop etcd after 15 s in which all of them are reachable and none reports a leader.

## The second voter is still loading

**Symptom.** With 1.7 GB, and each etcd paused for 14 of every 15 parts of the time to stand in for a slow disk, a restart of all members never finished. Each round
copied the database, and then stopped both members.

**Cause.** A learner is promoted once its log has caught up. etcd then answers no Raft message until it has loaded the database, so a store of two voters has no leader.

**Fix.** A supervisor reports the size of a database that its etcd has received, until that first answers. The limit grows by 1 s per 10 MB.
A fixed 10 minutes caused [voters-2](voters-2-hang-while-voter-loads.md). The same run had a quorum after one copy and 60 s of loading.

**Rejected.** Promoting only a learner that answers: it adds 6 s to every restart, and a learner that loads looks stalled. Waiting without a limit: a member that is
cut off at that moment never answers.

**Test.** `test_restart_waits_for_a_second_voter_that_loads_a_large_database` in `tests/store/test_member_faults.py`.

**Cost.** If the peer connection fails for good during the load, the store restarts later by 100 s per GB.

## The leader defragments

**Symptom.** At a quota of 3 GB, the leader's supervisor killed its etcd in both defragmentations, and the member had to copy the database again. In the model, a member that
was rejoining stopped too, which ends the quorum.

**Cause.** etcd answers no status call while it defragments, so the leader stopped reporting that it led.

**Fix.** It keeps its last report and changes no membership until the call ends, as followers already did. With 1 GB and a slowed etcd, the leader was killed after
17 s before, and kept leading through a defragmentation of 52 s after.

**Test.** `test_leader_keeps_running_through_a_long_defragmentation`, in the same file.

**Cost.** A disk that hangs in a defragmentation is stopped only after that call's timeout of 300 s. A longer defragmentation is still interrupted.
