# fleet-5: a restarted controller terminated loaded machines

An independent model tester found it on ce442ee. The first pass terminated 8 machines that had finished loading while no
controller ran.

**Cause.** The load timeout ran from the record's time, before the agents could dial again.

**Fix.** A silent loading replica is judged only after this process has observed 20 s of silence.

**Test.** `test_machines_that_loaded_while_no_controller_ran_are_kept` in tests/controller/test_retirements.py.

**Cost.** After a restart, an overdue silent machine gets its successor up to 20 s later.
