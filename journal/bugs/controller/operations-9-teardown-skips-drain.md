# operations-9: `teardown` skipped the drain

An independent model tester found it on ce442ee. A teardown while agents were dialing again cut 4 of 4 answers.

**Cause.** A replica without a current report was terminated at once.

**Fix.** It is terminated without a drain only once it counts as missing, and had no streams in its last report, if any.

**Test.** `test_teardown_drains_replicas_whose_agents_are_redialing` in tests/controller/test_retirements.py.

**Cost.** A teardown waits for a silent replica that had streams, as any drain does.
