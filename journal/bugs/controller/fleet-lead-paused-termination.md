# fleet-lead-paused-termination: a pause did not keep machines whose engines had failed

An independent model tester suspected it from the code, and a simulated fleet reproduced it.

**Cause.** The timeouts for a failed restart and for a hang ignored the pause. An operator who paused during an outage of the weights'
storage lost every restarting machine, with no successor.

**Fix.** During a pause, a machine is kept while its agent reports. Silent machines still expire. The first version also let failed first loads expire,
against the documented behavior, as a second model tester noticed.
On real processes, a pause then lost all 3 loading machines, and now loses none.

**Test.** `test_failed_engine_keeps_its_machine_until_a_pause_ends` and the next test in tests/controller/test_floor_recovery.py.

**Cost.** Such a machine is paid for until `resume`.
