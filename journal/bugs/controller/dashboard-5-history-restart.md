# dashboard-5: a restart emptied the charts

An independent model tester found it on ce442ee. They showed only the time since the restart, not the last hour.

**Cause.** Samples were kept only in memory.

**Fix.** The leader stores them every 10 s, in 61 rotating keys of one minute each. A starting controller loads them.

**Test.** `test_restarted_controller_loads_the_last_hour` in tests/controller/test_history.py.

**Rejected.** Copying from a peer, by reasoning: a single controller has none.

**Cost.** One store write per 10 s, and an hour of samples in the control store.
