# known-6: a rollback without a witness went undetected

**Found by.** The project's own journal and documents. An independent model tester added the lead below.

**Symptom.** If all ledger disks are rolled back while all ledgers and routers are down, IDs complete again. The lead: a
restarted ledger could also serve a restarted router before the one that knew of the rollback had connected.

**Cause.** The only evidence is in the memory of processes that stayed up.

**Fix.** A starting ledger waits up to 2 s for the checkpoints of all configured workers. The active ledger also copies its
checkpoint to the control store every second while IDs are committed, and a starting one checks its log against that. So a
restored or emptied ledger store halts the shard even after every process has stopped.

**What no fix can cover.** If the control store is rolled back too, the state equals that of an ordinary restart at the
earlier time, so no check can tell them apart. Waiting without a limit for every worker would make any router's
outage the ledger's. Refusing all earlier UUIDv7 IDs after each full restart was rejected: it would refuse valid IDs, and
protect no others. Remembering other IDs forever, or after their record is lost, needs unbounded or lost data.

An unreachable control store is the same case for a starting server, if a worker has stayed up but missed the lost commits: nothing that the
server can reach differs from an ordinary restart. It could only wait, and then every ledger restart during a control store's outage would refuse all
IDs. Writing the copy before each grant, to cover the last second, would make every such outage the ledger's.

**Test.** In `tests/ledger/test_service.py`, `test_control_store_shows_a_rollback_after_every_process_has_stopped` and
`test_cold_server_waits_for_the_only_worker_that_knows_of_a_rollback`. The latter's case without the wait, and
`test_rollback_that_no_process_witnessed_is_detected`, are expected to fail.

**Costs and limits.** While a router or the control store is down, a restarted ledger takes over up to 2 s later. One
small write per second and shard. Replacing a ledger's store by an empty one now needs `recover-ledger`. Commits of the last
second before a kill can be missing from the copy.

**A second cause.** That test also showed that a late worker did not halt the shard at all. It adopted the head of the
longer, forked log, and its next request overwrote the checkpoint before the server had verified it. A session now
keeps its first checkpoint too. `test_late_worker_halts_a_rolled_back_log_that_has_grown_past_its_checkpoint` fails
without that.

**Three more causes**, from an independent model tester's leads. The first two completed IDs twice on real processes.

1. A server did not record its last commits on SIGTERM. It now does.
2. After a power loss the control store can return later than the 2 s. The first attempt read it once more before the first
   commit, assuming that a restarted router needs the control store to find a replica. On real processes 10 of 10 IDs still
   completed twice, because such a router asks a controller. Now a server waits for an etcd control store without a limit, unless
   a worker that has seen an active server sends its checkpoint, or the head is a recovery's. The cost: if all of a shard's
   servers and all routers restart while the control store is down, IDs are refused until it returns or `recover-ledger` runs.
   A SQLite file that fails to open does not block, because it is not merely late.
3. A restarted server recorded nothing until the next ID. It now records the last ID in the log.

The tests are in `tests/ledger/test_restore.py`.

A later tester's lead: a writer that had been paused could replace its successor's record by an older one. The write now
compares the record first, which costs one read per second and shard.

**After 0.3.0.** "No check can tell them apart" was true, but led to the wrong conclusion: the ledger need not tell them apart to protect UUIDv7 IDs.
[Cold starts](../../decisions/cold-start.md) has the fix, and the remainder. Both expected failures are gone.
