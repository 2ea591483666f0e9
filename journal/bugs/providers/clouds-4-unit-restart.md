# clouds-4: a restart of the agent's unit ended the machine

**Found by** an independent model tester, who reproduced the controller's part and read the sources of systemd and needrestart.

**How it showed.** Ubuntu 24.04 restarts services after an unattended library update. One update could therefore end every replica of an image. The EC2 guide also said that the agent starts again after a reboot, but the leader terminated 3 of 3 rebooted instances.

**Cause.** The unit powers off whenever the agent exits, and an agent that has drained is never used again.

**Fix.** The unit has `RefuseManualStop=yes`. systemd then rejects a stop or restart from any tool, and needrestart checks that property itself (`systemd_refuse_restart`). A shutdown still stops the unit. The cost: an operator cannot use `systemctl stop` on it either.

**Not changed.** An orderly reboot still replaces the instance. The guides now say so, and tell users to turn off automatic updates. That half stays open, with the expected failure `test_machine_that_reboots_keeps_its_slot`.

**Rejected.** An exclusion in needrestart's configuration, which covers only that tool.

**Test.** `test_agents_unit_refuses_a_restart_which_would_end_the_machine` fails without the fix. It checks the unit's text, and `systemd-analyze verify` accepts the unit. No running systemd was used.
