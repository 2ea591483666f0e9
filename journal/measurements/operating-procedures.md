# Running the operating procedures on etcd

Most procedures of docs/how-to/operations.md had run only on SQLite, or at the floor. Each was run with the documented commands, as separate processes
with TLS, two etcd stores of three members, and two controllers. The demand was 6.4 replicas at a floor of 2, in 7 streams a second with IDs and
no retries. Every answer's text was checked.

| Procedure | Requests that did not complete |
| --- | --- |
| `status`, `cordon`, removing a region, `pause`, `rollout`, a rollback, `POST /settings`, a second copy of the only router, a new API key | 0 of 1,870 |
| A new configuration, admin token and certificate; then a rollout for the replicas | 0 of 1,468. An earlier run on overloaded cores refused 16 of 1,994. |
| etcd 3.4 to 3.5, a member with an empty disk, a renamed member of the control store | 0 of 656 |
| A renamed member of the ledger's store | 16 of 148, during the joint restart (recovery-2) |
| A new shard; a new cluster token and authority | All, while the service was stopped as documented. None afterwards. |

`python -m tests.upgrade` passed from ce442ee (4,916 IDs) and from 8852ef3 (6,314 IDs). The latter needs etcd 3.4 on `PATH`.
