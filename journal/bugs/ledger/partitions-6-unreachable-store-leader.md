# partitions-6: ledgers that lost only etcd's leader waited 5 s

**Found by.** An independent model tester.

**Symptom.** The ledgers could not reach etcd's leader, which kept its followers. Ends of answers waited 5.0 s, against
the documented 3.2 s.

**Cause.** A slow call was abandoned only for a higher Raft term.

**Fix.** It is also abandoned when the leader misses two probes that a follower answers. A large write excuses more,
since probes wait behind it. The original script then measured 2.0 to 2.2 s.

**Test.** `tests/store/test_etcd_failover.py`, `test_call_leaves_a_leader_that_only_its_followers_reach`. It fails
without the fix.
