# known-36: settings were lost with the store and all controllers

It came from the project's own journal and documents. Cordons, a pause and a rollout's revision were forgotten, and the configured
revision replaced the fleet.

**Cause.** Only the store and the controllers' memory held them.

**Fix.** Directives give each agent a copy, and its reports return it. Controllers merge these before they plan. Copies are signed
with a key derived from the admin token, so a replica cannot forge a command. If every replica is lost as well, no copy exists
anywhere, and the configuration applies.

**Test.** `test_agents_restore_the_settings_after_the_loss_of_the_store_and_all_controllers` in tests/controller/test_settings.py.

**Cost.** Each agent report carries the settings and a 32-byte signature. Emptying the control store no longer resets the settings
of a running fleet.
