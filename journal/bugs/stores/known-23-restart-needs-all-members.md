# known-23: a restart needs all members (partly open)

**Found by.** The project's own journal and documents.

**Symptom.** A store without a quorum waits for every member. An aborted `recover-store` also delayed one later restart
by about 28 s.

**Cause.** The delay counted down only while the member could have seeded. The wait is deliberate: a stale disk looks
valid, so the missing member may hold the only copy of a write.

**Fix.** The delay now runs out while the member waits. Restarting from a majority loses acknowledged writes, which
`test_model_detects_a_recovery_that_waits_only_for_a_majority` shows.

**Why no fix is possible.** The store promises that a write survives while one of the disks that acknowledged it is intact.
Take members a, b and c, and two runs. In the first, all three crash with no further write. In the second, a and c acknowledge
a write that b has not received, all crash, and a returns with a copy of its disk from before the write. With c down, a and b
have the same bytes in both runs, so they decide alike. Serving in the first run means losing the write in the second,
although c's disk is intact. In general, a restart must read one intact disk of every write quorum. If only one disk of a quorum
need be intact, it must read them all. Waiting for all three before each acknowledgment would only move the outage from
the restart to every failure of one member. A counter on another host would be one more member. So the decision to risk the
loss belongs to the operator, as `recover-store --accept-data-loss`.

**Test.** `tests/store/test_member_recovery.py`: `test_aborted_recovery_does_not_delay_a_later_restart` fails at
ce442ee, and `test_majority_restarts_unattended_while_one_member_stays_down` is expected to fail.
