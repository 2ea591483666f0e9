# hosts-4 and hosts-5: one stopped or broken static host blocked every rollout

An independent model tester found both in 0.4.0, on real processes with four hosts.

| ID | Cause | Fix |
| --- | --- | --- |
| hosts-4 | A stopped host's record stays `terminating`. It took a slot, but the fleet did not count as full, so no host was freed. `--wait` also waited for that record. | A reservation is full by its records. After 45 s, nothing of a rollout waits for a termination. `cordon --wait` and `teardown` still do, since the machine is not known to be gone. |
| hosts-5 | The only free host was the broken one, so every launch and probe went there, and its failures were charged to the revision. | If a reservation's launches fail or are refused, one working host is freed, and no second one until it is replaced. A single failing machine is not charged to the revision where the old revision fails too. |

Working on these showed two faults in the first fix of [capacity-5](capacity-5-to-14-conflicting-goals.md), which never reached a release:

- It freed a host whenever nothing was loading. By reading, a revision that does not boot would have taken one host after another during its backoff.
- Unanswered launches that filled a reservation closed it, and the policy does not count launches in a closed offering. So it bought the same replicas elsewhere.

The first fix of hosts-4 failed the tester's second script. Under load, the host's last report has streams, so its record stays `draining` for 300 s. A silent drain now counts as overdue too.

**Rejected.** Keeping failures per host needs the host to learn that its agent's engine never became ready, and a new field in its protocol.

**Cost.** A revision that boots nowhere takes one working host until the rollout is suspended. With two broken hosts, the revision can still be blamed.

**Tests.** tests/controller/health/test_static_hosts.py, and `test_launches_that_fill_a_reservation_count_while_they_are_unanswered` in tests/controller/test_precedence.py.
