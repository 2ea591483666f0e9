# Fencing a launch on a cloud without idempotency tokens

## The problem

Kubernetes and Azure reject a duplicate create only while the name is taken, and Compute Engine's `requestId` has no documented lifetime.
A leader can pause before it replays a launch. Its successor finds the machine, the machine is reclaimed and deleted, and the first leader
wakes and creates the slot again. `test_replay_that_creates_without_a_token_launches_a_slot_twice` finds such an interleaving.

## Options

| Option | Cost |
| --- | --- |
| Kubernetes: a finalizer that keeps the name, and an admission policy with a deadline | Cluster-wide rights and agreeing clocks. Dead Pods remain for minutes, and block a namespace's deletion if no controller runs. A prototype worked on a real API server. |
| A prerequisite per slot that the create references: a ServiceAccount, a NIC or an instance template | A second resource to create, delete and collect. A ServiceAccount per slot excludes the workload identity that fetches the weights. That a missing NIC fails Azure's create is unconfirmed. |
| Compute Engine: an access token that expires before `requestId` does | Rests on an undocumented lifetime. |
| Kubernetes: create with a scheduling gate, and launch by a patch, which cannot create | Works only if the create is sent once. That observation led to the next row. |
| Send the create at most once | Chosen. |

A double launch needs two creates that both take effect. Only the leader that generated a slot ID ever sends a create for it, and it repeats
the create only after an answer that says it had no effect. Every other call carries `is_replay`, and only looks the machine up.
This needs no clock, no second resource and no fact about the cloud. Providers with a durable token, as EC2, ignore the flag.

## What it costs

A create that was never sent, or was lost on its way, is not repeated. Its slot stays open until a listing 20 s later omits it, and the policy
then launches another slot. With a token the replay would create the machine at once. So a leader's crash delays its unsent launches by 20 to 30 s.

A leader that pauses before its one create can still send it after the slot was closed. That is the slot's first machine. The sweep adopts it,
or its agent ends it after 45 s. Tokens do not prevent this case either.

The HTTP client must not repeat a create by itself. aiohttp repeats idempotent methods, which include PUT, when a reused connection closes.
