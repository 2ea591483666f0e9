# The EC2 provider

Nothing here has run against AWS. The decisions follow its documented behavior and other projects' bug reports.

## Secrets at boot

| option | outcome |
| --- | --- |
| Secrets in user data | Rejected: anyone who may describe the instance can read them. |
| Configuration in user data, secrets in SSM | Rejected: user data is a launch parameter. After a failover, a controller with other file paths would replay a client token with other parameters, which EC2 refuses. |
| Both in SSM, read through the instance profile | Chosen. It costs one upload after each configuration change, and limits the compressed configuration to 8 KB. |

## Self-termination

An unconfirmed agent must end its machine even when no API is reachable. `TerminateInstances` would need the
network and a permission on every replica, and `poweroff` would need root. Instead the agent exits, its systemd unit
powers off, and `InstanceInitiatedShutdownBehavior=terminate` ends the billing. This also covers a failed boot, when
no agent runs at all. The cost is that an agent's crash discards the machine and its loaded weights.

## Errors

A stockout arrives as HTTP 500, which the SDK would retry within a launch limit of about 2 calls per second. Retries
are off, and a test counts one request on the wire for each error. A wrong "refused" closes a slot whose machine
may exist, and a wrong "unknown" only costs a repeat, so every unlisted code is unknown. "Not found" is ambiguous
under eventual consistency: it becomes "gone" after 5 minutes, a margin that was chosen, not measured.

That rule was too cautious. `UnauthorizedOperation` and `PendingVerification` were replayed forever, until unresolved
slots filled `max_replicas`. Any status from 400 to 499 shows that this call did nothing, though not that earlier ones
did. It is now its own error type: the slot closes at once if no call was uncertain, and otherwise after a listing
20 s later lacks it. A machine that appears even later is adopted.

## Testing

moto ignores client tokens and has no stockouts, so a loopback proxy in front of it adds both, and the same contract
test then runs on EC2 and on the simulated market. That test first failed because moto always reports `CurrentState`
as `shutting-down`. That state now counts as gone: it is irreversible and not billed, and on GPU instances it held a
slot for minutes, so that recovery at `max_replicas` took 390 s instead of 63.
