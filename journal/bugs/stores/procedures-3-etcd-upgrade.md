# procedures-3: a quorum loss during the etcd upgrade kept the store down

**Found by.** An independent model tester.

**Symptom.** The only 3.5 member seeded, and the 3.4 members exited with "invalid downgrade".

**Cause.** A seed is its cluster's only member, so it raises the cluster's version to its own.

**Fix.** Members report their etcd series, and the oldest seeds, after copying any entries that it lacks.

**Test.** A case of `test_only_the_most_advanced_member_seeds` in `tests/store/test_member_decision.py`.
Without the series in the order of the members, it fails: the 3.5 member seeds.
