# known-52: lowering `rated_streams` in the controller delayed the scale-up

It came from the project's own journal and documents. It had been found by reading, and the test reproduces it.

**Cause.** The estimate took replicas above the controller's `rated_streams` for slowed, and divided the demand by that ratio.

**Fix.** Agents report their own `rated_streams`, and the slowdown uses it.

**Test.** The last test of tests/controller/test_silent_routers.py.

**Cost.** One more field per report.
