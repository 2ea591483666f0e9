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
or lacks it although it [cannot be a recent launch](bug-fleet-22-unlisted-agent-not-adopted.md).

**Test.** `tests/runtime/test_replica_credentials.py`. Its expected failure shows what remains: replicas share one certificate, so
one can report as another, if it learns that one's random slot ID. It can also report false load, and invented replicas, which count in the status.
That needs a credential per machine, which a cloud's launch call would have to deliver.

**Cost.** None.
