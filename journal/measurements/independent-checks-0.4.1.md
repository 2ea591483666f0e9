# Independent checks of the fixes after 0.4.0

Independent model testers worked on real processes of one shared 32-core machine, at load averages of 20 to 130. So none of this says anything about timing.
Each find repeated, and passed with its trigger left out. Its ID finds its entry under [bugs](../README.md#bugs).

## Testers

| Part | Code | What held | Finds | Caused by the fixes |
| --- | --- | --- | --- | --- |
| Geographies with link delay, clocks, features together | 0.4.0 | 16,697 calls, 121 faults: no wrong text or second completion | geo-1 to -8 | |
| Browsers, old libraries, load balancers | 0.4.0 | 1,090 exact answers under cuts, 1,057 under packet loss | browsers-1 to -8 | |
| Static hosts, tokens, a ledger at its quota | 0.4.0 | 372,000 responses, 28 faults: no second completion | hosts-1 to -9 | |
| Streams and billing, also beside 0.4.0 | c5941415 on | 16,100 attempts, 168 faults: no wrong text, second completion or traceback | cuts-1 to -7 | cuts-1 to -4, -7 |
| The runbook with 1, 2 and 4 shards | b7c1fd42 | 7,231 IDs, 24 losses or restores | owners-1 to -4 | owners-1 to -4 |
| Answers, on llama.cpp and with coding clients | bed6a7af on | 159 of 168 cut streams equal to the uncut one, 8 explicit errors, 1 with a prompt count that also varies uncut | endings-1 to -8 | endings-1, -2, -6, -7, -8 |
| Controller and processes | ce556a7f | An upgrade from 0.4.0: 496 of 496 requests | goals-1 to -7 | goals-1, -2, -6 |
| The last fixes, with a checked record on four APIs | 6eb08bdd | 7,446 attempts, 58 faults: no wrong text, second completion or traceback | late-1 | |

17 of the 27 finds in the changed code came from the fixes themselves, behind passing tests and scripts. The worst were a canary's replicas retired in a stockout (goals-1), tools that could never be called beside an output format (endings-1), and a second completion after a restore (owners-4).

Two more regressions came from the older checks. [Repeated probes](../bugs/engines/billing-8-one-error-decides-probe.md) kept three earlier scripts' engines unready, and [a longer transcript entry](../bugs/engines/known-29-answers-that-do-not-resume.md) moved an admission test past its limit.

## Scripts and runs

| Run | Code | Result |
| --- | --- | --- |
| The testers' 99 cases for streams, answers, shards, billing, the controller and processes | fd89335a | 99 pass. |
| The 130 cases of earlier releases | 6ab66651 | 124 pass. apis-1, -4 and -5 were the regression above, and pass since. contracts-2 `--internal` fails and storage-7 does not fill its disk, both as on 0.4.0. known-10 had 7 and 10 late refusals in two runs on loaded cores, and none on idle ones. |
| stress-4, on 14 cores | 6eb08bdd | None of 554 cut streams is refused or lost. The script still fails, since they pause for 26.5 s at p99. |
| `examples/real_engine/run.sh` | 6eb08bdd | Passed. |
| The upgrade from 0.4.0 under traffic | 6ab66651 | Passed: 6,217 IDs completed once each. |
| The audit's ten earlier cases, with the new check of the logs | 15272834 | 10 pass. |
| The audit's [case with features together](../bugs/simulator/audit-features-together.md) | 4ad294f4, with the fix of late-1 | Passed on an idle machine, after an invalid run and one with 2.2% long gaps on a shared one. |
| All of CI | d9ed6617 | The timed scenarios failed 10 of 23 at a load average above 100, with overloaded generators and late tokens or refusals. Every other stage passed. |

## Leads that nobody has followed

- **Streams.** Detached answers yield only at rated streams, not when KV memory is full. A replica that was paused during a reconnect may generate a second copy for 75 s. With an unreadable keys file, a continuation gets a final 401 instead of 503.
  Under TLS, a hang-up with unsent bytes may leave an ID `request_unconfirmed`. A transport's failover after a 503 may charge a limited key three times. A browser's reconnect can wait behind six other answers.
  A moved stream that is stopped after 3 s is lost if its continuation is then refused. With a read timeout under 11.75 s, only the SDK's retry of `count_tokens` leaves a frozen router.
- **Bills.** A dropped `completed` total, and a later reconnect for its lost end, would be billed twice. A discarded draft on llama.cpp is neither billed nor limited. Once, on 0.4.0, a tool call that was continued and cut again was billed as 50 + 26 tokens instead of 46 + 29.
- **Answers.** A non-streaming chat concatenates constant strings of unknown delta fields. A call with empty `arguments` beside a stop string may be reported as cut, on an overflow endpoint or an unrecognized engine.
  On llama.cpp, an invalid `response_format` gets 200 if the draft has a call, and `tool_choice: {"type": "none"}` runs a needless draft.
  A keep-alive event may keep a withheld answer from restarting on another revision. No tester has attacked the check of a continuation's first tokens, or the changes to hang detection.
- **Ledger.** A parent that is sealed and lost while its child has copied a revoked record may give a false `request_completed`. An active writer commits nothing for up to 8 s while its ownership check waits for a dead store.
  `--discard-checkpoint` deletes other shards' records under another count. A stale record that 0.4.0 ignored may halt a shard at the upgrade. The ledger was not tested above 450 requests/s.
- **Controller.** A router that starts without the control store lacks an applied `geography`. On static hosts, both replicas of a canary may be evicted at once. One worker that cannot start makes its router unready.
  A static host whose server outlives its agent would serve old weights under a new revision. Three of 1,180 further seeds of the fleet's property test fail, each with a warning in the status.
