# procedures-5: two of five members acknowledged writes

**Found by.** An independent model tester.

**Symptom.** Three members failed to rejoin, one after another, and the voters shrank to two. After those two disks were
lost, the store restarted from stale logs.

**Cause.** The leader removed any stopped voter, and the gate opened at two voters, but a restart tolerates the loss of
any minority of the configured members.

**Fix.** Five members keep at least four voters, whose quorum is three. Where a removal or a restart would leave fewer,
the leader first adds a placeholder, a voter that never runs. Simply refusing the removal was rejected: one member that
cannot rejoin would block the next, and a restart would need four healthy members.

**Test.** `tests/store/test_member_faults.py`, `test_writes_need_a_majority_of_the_configured_members`.

**Costs and limits.** A store of five admits clients one join later after a restart. `spotmesh_store_voters` counts
placeholders. After `recover-store`, two members still serve, as the runbook promises.
