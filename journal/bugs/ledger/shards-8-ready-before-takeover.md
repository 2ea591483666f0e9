# shards-8: a standby was ready before it could take over

**Found by.** An independent model tester, on 0.4.0 with real processes.

**Symptom.** Three servers of 0.3.0 restarted in turn, each 0.5 s after the last one's `/readyz`, while one router was down. Every new UUIDv7 then got 400 for 60 s.
With two servers, a rolling restart also gave 2 to 10 `ledger_unavailable`.

**Cause.** `/readyz` succeeded once the log was loaded. The standby had yet to see two batches of the writer, which are its evidence that the store is current, and the workers had yet to link.

**Fix.** `/readyz` waits for both. Each wait is bounded, because a deployment may start its routers only once the ledger is ready: the first ends after 4 s without a batch, the second 2 s after the start.

**Test.** `tests/ledger/test_readiness.py`.

**Cost.** A server is ready up to 2 s later while a router is down, and about 4 s later if it lacks evidence.
