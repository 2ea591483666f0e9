# The release checks of 0.4.0

Can a user install 0.4.0, run the README's commands, and upgrade to it? A model tester checked that on the release's `src/` and `clients/`, which are those of commit 705a0abe.
The machine was a shared 32-core virtual machine with Python 3.11. Each check ran once. [The regression scripts, the audit and the soak](release-cases.md) have their own file.

## On the final code

| Check | Cores | Result |
| --- | --- | --- |
| `make demo` in a fresh clone | 5 of its own | Every promise held, and none of 1,973 requests was bad. 113 s with the installation. |
| `spotmesh demo` from a wheel, outside the checkout | 5 of its own | The same, in 108 s. |
| `spotmesh demo` after `pip install git+file://...`, outside the checkout | 5 of its own | The same, in 108 s. |
| `examples/real_engine/run.sh` in that fresh clone, with its downloads cached | 5 of its own | All four answers equalled the uncut ones. The longest gap was 0.34 s. 124 s. |
| `python -m tests.upgrade` from 03726a1, with etcd, TLS and traffic | 12 shared | Each of 6,926 IDs completed once, and no attempt lacked a replica. |
| `pytest tests/upgrade`: the stored data of 8852ef3, ce442ee, 03726a1 and this release | 12 shared | 48 tests passed. |

`make test` was not part of these checks. The git URL was a local one, and the packages and the model came from a nearby cache.

## Earlier on the same day

These ran on 12 shared cores, at a load average of about 100.

| Check | Commit | Result |
| --- | --- | --- |
| `python -m tests.upgrade` | 62697bc6 | Passed, with 7,139 IDs. |
| `examples/real_engine/run.sh`, with an empty cache | 62697bc6 | **Failed.** The second case ended with `replica_failed`, because [moves off slow replicas counted as failures](../bugs/router/known-31-untraced-timing.md#moves-off-slow-replicas-no-longer-count). That is fixed. The run was not repeated under such a load. |
| The demo from a wheel | b412c736 | **Exit code 1.** 2.9% of the streams had a gap over 250 ms. The README now asks for idle cores. |
| `python -m benchmarks.store_failover` | b0bec7f9 | Its figures replaced those of 0.3.0 in the ledger reference. |
| `python -m benchmarks.ledger` at 25,000 IDs/s | b0bec7f9 | **No result.** A server's status had no `id_count`, probably because the call timed out. So the manual no longer gives a shard's highest rate or its servers' failover times. |
| The commands and options of 0.3.0 | b412c736 | All still exist. Its 31 configurations and scenarios that load in a checkout of it still load. |

## Input files

A configuration, a keys file and a scenario were rewritten as editors and other systems save them, in 31, 11 and 28 variants. None was misread.
Each rejection named its field, its line or its cause. A name with letters outside ASCII is rejected in a configuration, where it becomes a cloud tag.

## The manual

A script compared the manual's commands, options and identifiers with the code, and the commands of the operations guide ran against a service on one machine.
Two claims were wrong: that one static host always stays idle, and the list of fields that a conversation's hash covers. Both are corrected.

Seven known issues with an ID had no expected-failure test, and now have one. None of them had a small and safe fix.
