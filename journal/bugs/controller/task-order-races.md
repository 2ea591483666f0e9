# Three races that a change in the order of tasks exposed

Starting the markets' tasks one loop iteration later changed the simulated delays, and three tests failed. Each showed a fault that the earlier timing had hidden.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_loss_of_the_store_just_after_launches_buys_no_second_fleet` | Three regions' listings arrived in separate passes. After two, the fleet lacked one machine, and that was bought. | After a lost record, launches wait for the reachable markets' listings once the first has arrived. |
| `test_failing_revision_suspends_the_rollout_and_the_old_one_replaces_losses` | The old revision had been ready for under 10 s, so it was no fallback yet, and the failing one was launched again. | Without a proven revision, a ready one is the fallback. |
| `test_old_revision_restores_the_fleet_while_the_new_one_boots_in_one_small_region` | The old revision's headroom took the last slot, so the suspended rollout could never probe the region in which it boots. | A suspended rollout keeps a slot free, unless the floor or the demand needs it. |
