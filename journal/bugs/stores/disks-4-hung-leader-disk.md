# disks-4: a hung disk on etcd's leader stopped the shard

**Found by.** An independent model tester.

**Symptom.** With the leader's file system frozen, the other two members elected a leader, but no request with an ID
completed in 60 s. The hung member stayed ready.

**Cause.** etcd blocks in the write, never steps down, and still answers probes as the leader. A client took the first
such reply, which came from the nearest member.

**Fix.** At its start and during a slow call, a client accepts a leader only once a majority has replied without a later
term. Otherwise it accepts at once only the leader of the term that it last selected. A supervisor whose etcd leads an
earlier term than another member reports it as neither ready nor the leader. The original script then measured 0.7 and 1.0 s.

**Test.** `test_call_leaves_a_hung_leader_that_answers_probes_first` in `tests/store/test_etcd_failover.py`, and
`test_leader_that_hangs_without_stepping_down_is_not_ready` in `tests/store/test_member_faults.py`.

**Costs and limits.** The first call, and the first after an election, wait for the nearest majority's replies, or 1.5 s
without one. Watches and followers needed more: commits-2 and commits-3.
