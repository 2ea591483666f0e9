# Canaries

## Problem

In a trial of 0.3.0, the only way to a 5% canary was `rollout` and then `pause`. That left 4 of 20 replicas on the new revision, a killed replica
was not replaced, conversations moved between the revisions, and no figure named a revision.

The options below were compared by reading the code and by arithmetic. Only the chosen ones were built.

## Where the canary's replicas count

| Option | Result |
|---|---|
| A rollout that stops at a share of the replicas | 5% of 4 replicas is 25% of the traffic, or leaves 95% of it to 3 replicas. Scale-in, the floor, the headroom and the retirement gate would all need revisions. A rollback would wait for a load. |
| A second policy for the canary | It would buy a floor and a reserve against a cloud's loss for 5% of the traffic. |
| **Additional replicas that the policy does not see** | Chosen. The policy is unchanged, and the stable revision keeps the floor and the whole demand. So any request may leave the canary, and a rollback launches nothing. |

The cost is the share plus one machine: 2 more for a target of 12 at 5%, and 7 more at 50%. The extra one is there because an answer resumes only on its own revision.
The canary gets what the policy leaves of `max_replicas` and `max_hourly_cost`, and gives it back when the demand grows.
The policy sees the reclaims of canary replicas, but not their running time. So a large canary raises its estimate of the hazard a little.

## Which conversations

| Option | Result |
|---|---|
| A random draw, then the placement table | The table knows only cached conversations, and only on the replicas that a worker links to. |
| The affinity key | It is 0 for traffic without reuse, and it changes with the number of open streams. |
| **A hash of the revision, the cache group and the conversation's opening** | Chosen. It needs no state, so routers agree after any failure. A higher share only adds conversations. Each canary gets different ones. |

A conversation that is older than the canary can therefore change its revision once. So can one that the canary has no room for: a refusal would be worse.
The reverse move is not allowed, because the share is the operator's bound on the damage.

## What the first design missed

- **A rollback would have raised the canary's traffic.** Without the setting, its idle replicas had the lowest cost. Hence `withdrawn_revisions`.
- **The canary would have become the fallback** of a stable revision that fails to boot, because the fallback was any other proven revision.
- **A canary of a revision that is still being replaced** would withhold 95% of the traffic from most of the fleet. It is refused.
- **A router that reads the replicas from a controller** would have kept a completed canary at 5%, until no other replica was left. It now copies the setting too.
- **A worker's random subset** of 500 replicas rarely has one of 2 canary replicas. The directory now has the revision, and the subset requires them.
- **Resumes hide a crashing revision** from clients, so they are counted by revision beside the failures.

## Cost

Without a canary, a request pays a few attribute tests, and a token pays nothing. A test replaces the methods of `RevisionGroups` by `None` to keep it so.
With one, a request pays one SHA-256 of its opening. Each worker links to at least 2 canary replicas, so a tiny canary in a service with hundreds of workers exceeds the usual links per replica.
