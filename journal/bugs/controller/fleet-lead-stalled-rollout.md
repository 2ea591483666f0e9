# fleet-lead-stalled-rollout: a rollout at `max_replicas` never ended, or waited for an hour

One simulation had stalled for over 1,200 s. A sweep of 1,200 seeded fleets in virtual time, with 2 to 22 slots and one fault each,
found the first two causes. Reading found the third.

| Cause | Fix |
| --- | --- |
| The reserve for the loss of a cloud needed the last outdated replica, whose region sold no spot. A new replica was retired instead, and its slot went back to the same region: 20 launches in 250 s, without end. | The slot goes to the outdated replica's region, on-demand if need be. If that region sells nothing, the outdated replica goes, and the reserve is short for a load time. |
| One silent machine held the slot for successors for 300 s, or an hour in a silent region, because outdated replicas counted towards the target. 70 of 500 fleets stalled. | They no longer count when silent slots are freed. |
| The floor's slack of 2.5% counted as floor, so 41 slots could not roll out a floor of 40. | The last resort keeps only `min_ready_replicas`. |

**Rejected.** Always giving up the reserve first would have been shorter, but weakens the floor while every region sells.

**Still waits.** A silent draining machine keeps its slot for `silent_replica_timeout_s`, because it may be answering. With `max_replicas`
equal to the floor no rollout can start, and `validate` warns. `even-spread` has no fallback, so it waits for a zone without spot.

**Tests.** Three tests named `test_rollout_at_max_replicas_*` in tests/controller/test_floor_recovery.py: `ends_when_the_floors_reserve_needs_a_region_without_spot`,
`takes_the_slot_of_a_silent_machine` and `uses_the_floors_slack`.

**Cost.** A full fleet may buy an on-demand successor, and during a rollout loses a machine after 45 s of silence if no router reaches it.
