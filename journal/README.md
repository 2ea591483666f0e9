# Journal

Why spotmesh is built as it is. Each entry has the problem, the options with their numbers, and what failed. Entries describe the code of
their time; [the manual](../docs/README.md) describes it today.

## Key decisions

| Question | Entries |
| --- | --- |
| How does an answer survive its replica? | [A stream's life](decisions/stream-lifecycle.md), [real engines](decisions/http-engine.md), [tool calls and reasoning](decisions/resumable-answers.md), [hung engines](decisions/engine-progress.md), [their four states](decisions/progress-states.md), [parsers](decisions/parser-probes.md), [Messages as a chat](decisions/messages-through-chat.md), [request fields](decisions/request-fields.md) |
| How does it survive its router or region? | [Reconnection](decisions/streams-survive-routers.md), [slow routers](decisions/slow-routers-and-transports.md), [cut-off routers](decisions/isolated-routers.md), [a lost region](decisions/region-loss.md) |
| How does a request ID complete only once? | [The ledger](decisions/ledger.md), [confirmations](decisions/commit-confirmation.md), [cold starts](decisions/cold-start.md), [many workers](decisions/ledger-pacing.md), [adding shards](decisions/adding-ledger-shards.md), [who owns an ID](decisions/shard-ownership.md), [losing one](decisions/shard-ownership.md), [partitions](decisions/ledger-forwarding.md), [etcd members](decisions/member-supervisor.md) |
| Which requests are refused? | [Deadlines](decisions/deadline-admission.md), [priorities](decisions/priority-limits.md), [slow processes](decisions/slow-processes.md), [credit](decisions/admission.md), [overloaded routers](decisions/overload-control.md), [one slow worker](decisions/slow-worker.md), [stalls](decisions/stall-tolerance.md), [playout](decisions/link-playout.md) |
| What happens in a partition? | [Isolated routers](decisions/isolated-routers.md), [a region's loss](decisions/region-loss.md) |
| Which replica gets a request? | [Routing by conversation](decisions/routing.md), [the link to replicas](decisions/router-link.md), [how many links](decisions/link-budget.md), [cells](decisions/cell-windows.md), [replicas that stall](decisions/stalling-replicas.md) |
| Which machines are bought, and how many? | [The risk policy](decisions/risk-policy.md), [types, prices and reservations](decisions/buying-capacity.md), [overflow](decisions/overflow.md), [the floor](decisions/replica-floor.md), [the order of precedence](decisions/order-of-precedence.md), [storms](decisions/storms.md), [scale-in](decisions/scale-in.md), [headroom for conversations](decisions/cache-headroom.md), [placement by geography](decisions/geographic-placement.md), [waves in all regions](decisions/wide-waves.md), [measuring](decisions/demand-by-usage.md) and [forecasting](decisions/demand-forecast.md) demand |
| Why is no machine leaked or launched twice? | [Slot records](decisions/slot-lifecycle.md), [clouds without idempotency tokens](decisions/launch-fencing.md), [late refusals](decisions/asynchronous-refusals.md), [Compute Engine](decisions/gce-provider.md), [Azure](decisions/azure-provider.md) |
| What keeps customers and replicas apart? | [A prompt cache per key](decisions/cache-isolation.md), [a credential per slot](decisions/slot-credentials.md) |
| When is a replica replaced? | [The health model](decisions/health-model.md), and before it [health](decisions/replica-health.md) and [retirement](decisions/retirement-gate.md) |
| How is it operated for customers? | [Usage records](decisions/usage-records.md), [data residency](decisions/data-residency.md), [limits per key](decisions/rate-limits.md), [live configuration](decisions/live-configuration.md), [canaries](decisions/canary.md), [rating an engine](decisions/profiler.md) |
| How is it all tested? | [The cluster harness](decisions/cluster-harness.md), [traffic and the checker](decisions/traffic-and-checker.md), [the cause of a delay](decisions/delay-attribution.md), [CI](decisions/ci-duration.md) |

[decisions/](decisions) has these and the smaller ones.

## Measurements

[measurements/](measurements) has every large run, failed ones too. Start with [where the time goes](measurements/peak-full-scale.md#where-the-time-goes),
[conversations at full scale](measurements/agents-full-scale.md) and [four times the fleet](measurements/four-times-sizing.md).
[The regression scripts, the audit and the soak](measurements/release-cases.md), and [the independent check](measurements/independent-check-release.md), ran again before 0.4.0. So did [the demos and the upgrade](measurements/release-0.4.0.md).
[Independent testers](measurements/independent-checks-0.4.1.md) and [a review of the changed tests](measurements/changed-tests-review-0.4.1.md) checked the fixes since; the first lists the open leads.
Earlier are [the first full-scale runs](measurements/full-scale.md), and [the peak result that did not repeat](measurements/peak-0.3.0.md).

## Bugs

A file's name starts with the bug's ID, such as `known-5`. An ID names the batch in which the bug was found, not its component.
The misses of the full-scale runs [3](bugs/routing/full-scale-run-3.md) and [4](bugs/routing/full-scale-run-4.md) have one analysis each.

| Directory | Component |
| --- | --- |
| [engines](bugs/engines) | The agent, its engine adapter, and resumed answers |
| [routing](bugs/routing) | Admission, fairness, and the choice of a replica |
| [billing](bugs/billing) | Usage records, limits per key, and the keys file |
| [router](bugs/router) | HTTP, TLS, API keys, workers and load balancers |
| [billing](bugs/billing) | Token counts, usage records, rate limits and the keys file |
| [processes](bugs/processes) | Credentials, background tasks and hosts |
| [ledger](bugs/ledger) | Request IDs, rollbacks and clocks |
| [stores](bugs/stores) | etcd members, SQLite and their disks |
| [controller](bugs/controller) | Launches, health, demand, rollouts and status |
| [processes](bugs/processes) | Certificates, signals, background tasks and the start of workers |
| [providers](bugs/providers) | Cloud APIs |
| [simulator](bugs/simulator) | The harness and the checkers |
