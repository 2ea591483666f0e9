# capacity-15 and review-9: the policy's stored state did not follow `apply`

Independent model testers found both in 0.4.0.

| ID | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| capacity-15 | At a measured demand of 0.5, another `policy.name` launched 9 machines for `initial_replicas: 8`. | The forecast is stored under the policy's name. A return to an earlier policy would have restored that one's old forecast. | A leader reads all policies' states. It takes the one that measured last, with its own policy's hazards. |
| review-9 | `initial_resident_shares` had no effect after a term had lasted 10 s, with `apply` or a restart. | The initial shares were stored and restored like measured ones. | Shares are restored only together with a measured forecast. |

One key for the forecast was rejected: a leader of 0.4.0 would not update it during an upgrade.

**Cost.** A term starts with a range read of up to four values instead of one.

**Tests.** tests/controller/test_reconfiguration.py compares, for every live key, a service that starts with a value, one that restarts with it, and one that
gets it from `apply`, with and without traffic.
