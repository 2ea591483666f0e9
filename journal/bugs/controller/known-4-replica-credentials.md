# A replica's credentials could use up request IDs and halt the ledger

**Found.** The project's documents left it to a firewall. On real processes of ce442ee, a link with a replica's certificate
committed an ID, whose first request then got 409. That needs the client's API key. Without one, a false checkpoint halted the
shard.

**Cause.** Only the stores checked the kind of certificate.

**Fix.** Every link refuses a replica's certificate unless it opts in. Only the controller's does, and it refuses a router's
report from one. Both attempts now fail, and the requests get 200. Existing certificates already carry the name that is checked.

A replica that took over a node's address could also pose as that node, and receive the admin token. Dialers now check the kind of certificate too.

On real processes, a report with an invented slot ID and another replica's machine ID was adopted, and the controller then terminated that replica.
Invented machines were adopted too. A report is now not adopted if the region's recent, complete listing has the machine under another slot,
or lacks it although it [cannot be a recent launch](fleet-22-unlisted-agent-not-adopted.md).

Such reports still counted: six invented replicas made `spotmesh status` show 7 ready instead of 1, which could hide a missed floor. Every controller now ignores a
report without a record if the listing contradicts it or its region is not configured, and the same run shows 1. A link may report for only one machine.
Agents send what they always did, so 0.2.0's are unaffected.

**Test.** `tests/runtime/test_replica_credentials.py`, and `test_invented_replica_is_not_counted` in `tests/controller/test_boot_failures.py`.

After that, replicas still shared one certificate. One could report as another whose slot ID it knew, and invent replicas while a controller
lacked records or a listing. A credential per slot was then rejected, because reports without one would have to be accepted during upgrades.
[The slot credentials](../../decisions/slot-credentials.md) solve that, and have the remainder.
