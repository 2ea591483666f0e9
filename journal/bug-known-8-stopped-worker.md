# A stopped worker's clients waited without an error

**Found.** The project's journal recorded it. The slow-routers scenario had 2,737 client timeouts.

**Cause.** Only the worker can write to its connections, and the main process killed it after 60 s of silence.

**Fix.** Once a worker has started, 8 s suffice, as for a stalled stream. Its clients see a broken connection, on which the SDKs
raise. If the main process is stopped too, they still wait.

**Test.** `test_connections_of_a_stopped_worker_end` in `tests/router/test_supervisor.py`.

**Cost.** Streams no longer survive a worker's pause of 9 to 60 s.

**Not kept.** HAProxy's `shutdown-sessions`, which would also end a draining router's streams.

The audit's slow-workers case then failed: the kill reset two new connections in the worker's accept queue. Its socket now keeps listening
while a sibling runs (`test_sibling_serves_the_accept_queue_of_a_worker_that_died`).
