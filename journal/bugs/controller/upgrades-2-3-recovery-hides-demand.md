# upgrades-2, upgrades-3: after `recover-ledger` the fleet shrank, and status was healthy

**Found by.** An independent model tester, on real processes.

**Symptom.** For 60 s after a recovery, every fresh UUIDv7 gets `request_id_expired`. Status stayed `healthy`, and the fleet fell from 10 replicas to 3, so 429s followed.

**Cause.** The router counted each such request as a client's duplicate: neither admitted nor refused, and so neither demand nor a fault.

**Fix.** If the ledger's claim rejects a UUIDv7 that is within the documented range by the router's clock, the request counts as refused, and its message names the recovery.
The status and code are unchanged.

**Test.** `tests/router/test_expired_ids.py`. In the tester's script the fleet now keeps 8 of 9 replicas, and status is `degraded` for those 60 s.

**Cost.** Retries of IDs from before a recovery count as refusals too, until those IDs leave the retention. An answer that ends before its claim's verdict still counts as admitted.
