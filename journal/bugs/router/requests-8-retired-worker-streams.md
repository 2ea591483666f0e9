# A signalled worker's streams vanished from status and demand

**Found.** An independent model tester found it, as a regression of [the fix of history-1](history-1-replaced-worker.md).
`open_streams` was 0 with 20 open.

**Cause.** The worker's reports were dropped when its replacement started.

**Fix.** Its open streams are added to the router's summary. The gauges per worker still omit them.

**Test.** `test_streams_of_a_replaced_worker_count_until_they_end` in `tests/router/test_supervisor.py`.

**Cost.** None.
