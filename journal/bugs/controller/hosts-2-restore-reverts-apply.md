# hosts-2: a restored control store reverted an `apply`, and hid a region's machines

An independent model tester found this in 0.4.0, on real processes (2 of 2 runs). After the runbook's restore, the backup's older settings replaced
the correct files. A machine in the newer region had no record, the status was `healthy`, and `teardown` exited 0 while it ran.

**Cause.** Only running controllers and routers remembered the newest applied settings, and the restore stops them all. Reports from an unconfigured region were then dropped without a trace.

**Fix.** The signed backup that agents keep has the applied settings too. A controller that receives a newer version writes it to the store, and plans nothing until it has
adopted it. Agents that report from an unconfigured region without a record have a warning, and hold up `teardown`.

**Rejected.** Backing up only the version, and falling back to the files, is wrong whenever the files were not copied. A separate message would not work with agents of 0.4.0, which keep this backup unread.

**Cost.** Every report of an agent repeats the compressed settings. With 12 regions, a report grows from 0.6 to 1.9 KB, and its decoding and comparison from 0.6 to 0.7 µs. TLS was not measured.
A new admin token discards the backups, as before.

**Tests.** `test_backup_replaces_only_older_stored_settings` in tests/store/test_applied_config.py, and the tests of agents in tests/controller/test_reconfiguration.py.
