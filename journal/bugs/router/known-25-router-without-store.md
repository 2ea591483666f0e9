# A router that started while the control store was down never served

**Found.** The project's runbook warned of it. All replicas were ready, but the router knew none.

**Cause.** The store was its only source of addresses.

**Fix.** Until the store answers, it copies the ready replicas from `/replicas` of all controllers and routers, every 2 s. Copying only the first list would
have kept a stale peer's. The new test
first hung: a router that got SIGTERM just as its store failed never exited, since a task group replaced the cancellation with the
store's error. Each watch now handles its own errors.

**Test.** `test_router_that_starts_while_the_control_store_is_down_serves` in `tests/end_to_end/test_static_stability.py`, and
`test_directory_stops_if_the_store_fails_at_the_same_moment` in `tests/router/test_partitions.py`.

**Cost.** It needs one controller or router that has read the store.
