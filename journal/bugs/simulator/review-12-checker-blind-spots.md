# review-12, carried-39, carried-40: the checkers excused too much, and read no log

**Found by** independent model testers, by reading and with unit probes.

**How it showed.** 0.4.0 passed every scenario, the audit and the soak. Yet transport-1's exception, which removed tokens from other clients' answers, also occurred under plain random faults. No checker read the processes' logs.

## Logs and exits

`spotmesh check`, and with it every scenario and the soak, has a new verdict, `no_internal_error`. It fails on a traceback, a record with an `exception` field, an error of the event loop, or a coroutine that was never awaited. A run without its logs is invalid.
`spotmesh run` already failed on an unplanned exit. The audit runs `spotmesh up`, which only logs one. So the audit now compares the logged exits with those that it caused, and reads the logs with code of its own.

Failing on every record of level `error` was not kept: injected faults rightly cause some, such as "ledger cannot commit".

## Exemptions

| Exemption | Before | Now |
| --- | --- | --- |
| Timing, and a connection without a response | A partition of one zone's replicas counted for the region's routers. | Only a partition of the whole region does. |
| Timing | Any partition of the router or replica | Not one from a controller, the control store or a market |
| A late first token or refusal | Any fault during the attempt | Only one that began before that token or refusal |
| A failed reconnect, or a transport that gave up | Any partition or outage anywhere, plus 10 s | A partition of one of the chain's routers, or a fault that reaches a ledger server or a member of its store |
| A failed reconnect beside a duplicate | Any duplicate with status 200 and no error event | One with a marker; or, for a conflict only, one that lasted long enough to have committed |
| The audit's `replica_failed` | Any partition anywhere | A partition of the attempt's router or replica |

The report's `excused_attempts` counts, by rule and exemption, the attempts that would otherwise have broken the rule.

**Still broad.** A fault of one ledger server or store member excuses every chain that overlaps it, although a standby may serve. A token gap is excused by a fault at any time of the attempt, because the record has only the gap's length.
The brief has no exception for faults at all. These exemptions stay, because a pause is how a stream survives its replica; `resume_gap_s` reports those pauses.

**Tests.** `tests/check/test_exemptions.py` has a bad history for each row, `tests/check/test_process_logs.py` runs a real process for each kind of error, and `tests/audit` has both for the audit.
