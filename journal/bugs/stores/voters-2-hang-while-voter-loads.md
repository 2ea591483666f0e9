# voters-2: a small store that lost its quorum while a voter started stayed down for 10 minutes

**Found by.** An independent model tester. It was a regression of b3cb079.

**Symptom.** Two etcd processes froze within 6 s of a promotion. The store was still down after 90 s; it used to restart after 20 s.

**Cause.** A member that had not answered yet had [10 minutes to load](stores-lead-large-databases.md) any database, and it cannot answer without a leader.

**Fix.** The extra time is 1 s per 10 MB of its database. Other members grant it only to a voter, because a learner holds up no election.

**Test.** The case with 1 MiB of `test_restart_waits_for_a_second_voter_that_loads_a_large_database` in `tests/store/test_member_faults.py`.

**Cost.** A member that loads less than 10 MB/s still restarts the store without end. The same fault on a large store still takes 100 s per GB longer.
