# Behind HAProxy, replacing the only router caused an outage

**Found.** An independent model tester found it. 28 of 40 replacements had about 0.5 s of 503 `no_routers`.

**Cause.** Both copies shared `weight_port`, and the one that started or drained answered `drain` for both.

**Fix.** Such a copy listens there only if no other does.

**Test.** `test_copy_that_starts_or_drains_leaves_the_weight_port_to_another` in `tests/router/test_supervisor.py`. The tester's
case had no outage in 16 replacements.

**Cost.** None.
