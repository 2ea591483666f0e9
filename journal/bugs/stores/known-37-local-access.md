# known-37: without TLS, any local process could use a store

**Found by.** The project's own journal and documents.

**Symptom.** Members without `security.tls` accept any process on their host.

**Cause.** etcd's peer port authenticates only by certificate.

**Tried.** etcd's password authentication, on three members of 3.5.16. It failed in two ways:

- ce442ee's client, which read before, got `user name is empty`. So 0.2.0's routers, controllers and ledgers would lose the store during an upgrade.
- The peer port stayed open. `/members` gave the IDs without a password, and `/raft` accepted a heartbeat that raised the term from 2 to 101.

**Not tried.** Certificates derived from the cluster token would close both ports, but 0.2.0's members and clients have none. That is the same restart of everything
as configuring `security.tls`, which closes both today.

**Test.** `tests/store/test_supervisor.py`,
`test_member_without_tls_refuses_a_local_process_that_lacks_the_cluster_token`, is expected to fail.

## After 0.3.0: always TLS

The restart was accepted. The plaintext branches of the client, the supervisor and etcd's command line are deleted.

| Option | Verdict |
| --- | --- |
| Refuse an etcd store without `security.tls` | Rejected. Every such configuration would stop working, and all links and admin endpoints would change to TLS with it. |
| Derive the authority from the cluster token | Rejected. Replicas hold that token. |
| A local authority beside the token, created by `init` or on first use | Chosen. Without `security.tls` all addresses are loopback, so one directory reaches every process. |

Its certificates are valid from 1970 to 9999. An ordinary one starts an hour before its creation, so a clock that is three hours slow would have cut a ledger
off from its store, and nobody would have renewed a certificate that they never issued.

**Tests.** `tests/store/test_tls.py` replaces the expected failure, and also tries the peer and supervisor ports. `tests/upgrade/fixtures/0.3.0` holds disks that
0.3.0 wrote without TLS, whose membership has `http://` URLs. They open whole.

**A live upgrade**, once: four plaintext members of 0.3.0, then the ledger, were replaced at intervals of 4 s. IDs failed from the second ledger member until the ledger had restarted,
and all 20 earlier IDs were still refused afterwards.

**What I missed.** The guide copied all of `secrets` to each host, which now included the authority's key. A test of the guide caught it.

**The testers' scripts.** Those for storage-1 and for random fleet faults read etcd with a plaintext `etcdctl`. A copy of the first with the three certificate
options, and no other change, passes. The second was not run. The script for storage-7 did not fill its 5 MiB disk on a busy machine, on 0.3.0 either.
