# A stopped worker's clients wait without an error

**Found.** The project's journal recorded it. It remains open.

**Cause.** Only the worker can write to its connections, and the main process kills it only after 60 s of silence.

**Fix.** None. Streams survive a shorter pause, such as the 20 s of the slow-routers scenario, and an earlier kill would end them.
HAProxy's `shutdown-sessions` would do so after 2 s, and would also end a draining router's streams.

**Test.** `test_connections_of_a_stopped_worker_end` in `tests/router/test_supervisor.py` checks the kill, and is an expected
failure for a wait of 6 s.
