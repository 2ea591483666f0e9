# procedures-9: an older control store backup rolled the fleet back

An independent model tester found it on ce442ee. A backup from before `rollout 3` was restored with the controller stopped, and
revision 2 replaced the fleet.

**Cause.** No running process had the newer settings.

**Fix.** That of known-36: agents return the newer settings before the leader plans.

**Test.** `test_agents_restore_the_settings_after_the_loss_of_the_store_and_all_controllers` in tests/controller/test_settings.py,
with a backup.

**Cost.** A restore does not revert commands while any replica runs.
