# known-37: without TLS, any local process can use a store (open)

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
