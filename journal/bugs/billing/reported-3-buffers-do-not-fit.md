# Buffers did not fit into shared memory (reported-3, carried-25)

**Found.** An independent model tester ran four workers in a container's 64 MiB of `/dev/shm`. One restarted without end. carried-25 was known: with a full disk, dead workers' buffers left no room for new ones.

**Cause.** The check for room omitted the headers, page rounding and the workers' other shared memory. It also took the buffers of a draining router for free space.

**Fix.** `buffer_bytes` is the file's whole size, the check includes the rest, and the default is 15 MiB, so that four fit. A worker without room continues the buffer of one that has ended, and keeps its count of interrupted requests.

**Not chosen.** Shrinking a dead worker's buffer frees nothing when it is full, which is the case that matters.

**Tests.** `test_check_for_room_decides_whether_four_workers_fit_into_64_mib` and `test_worker_without_room_continues_the_buffer_of_one_that_has_ended` in `tests/router/telemetry/test_usage_files.py` failed before.
