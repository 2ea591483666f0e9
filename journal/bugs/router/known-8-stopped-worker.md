# A stopped worker's clients waited without an error

**Found.** The project's journal recorded it. The slow-routers scenario had 2,737 client timeouts.

**Cause.** Only the worker can write to its connections, and the main process killed it after 60 s of silence.

**Fix.** Once a worker has started, 8 s suffice, as for a stalled stream. Its clients see a broken connection, on which the SDKs
raise. If the main process is stopped too, a kernel timer that the worker resets every second sends it SIGKILL after 30 s. In a freeze
of a whole router for 40 s, four streams ended after 29.8 s, and it served again 1.1 s after the freeze. They all survived one of 15 s.

**Test.** `test_connections_of_a_stopped_worker_end` in `tests/router/test_supervisor.py`. It allows 12 s, since the ninth silent
tick of 1 s ends the worker. Its first limit, 6 s, would need a kill within 5 s, and other tests require a worker to survive a pause of 5 s.

**Cost.** Streams no longer survive a worker's pause of 9 to 60 s, or a whole router's of over 30 s.

**Open.** A connection that reaches a frozen router waits in the accept queue, which the main process holds. Killing that process too would
leave the router down without a service manager. The freezer of cgroup v1 also delays SIGKILL.
`test_connection_to_a_frozen_router_ends` is expected to fail.

**Not kept.** HAProxy's `shutdown-sessions`, which would also end a draining router's streams. `setitimer`: a stopped process
does not act on SIGALRM.

The audit's slow-workers case then failed: the kill reset two new connections in the worker's accept queue. Its socket now keeps listening
while a sibling runs (`test_sibling_serves_the_accept_queue_of_a_worker_that_died`).
