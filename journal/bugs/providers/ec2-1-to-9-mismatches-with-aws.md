# ec2-1 to ec2-9: mismatches with AWS's documentation

Found by reading the provider against botocore 1.45 and the EC2 user guide. The first five were reproduced against a stub. Nothing ran against AWS.

| ID | Cause | Fix |
| --- | --- | --- |
| 1 | One failed credential look-up disabled a region until a restart, because botocore binds credentials when it creates a client. | No client is kept without credentials. |
| 2 | During a zone's disruption the provider listed by zone filter. AWS documents that only calls with instance IDs of healthy zones work. | If the filter fails too, the zone's known instances are described by ID. Look-ups use IDs. The stub has both behaviors. |
| 3 | A replay in a removed zone, or with a deregistered image, was a refusal, which closed the record of a running instance. | On a replay an invalid parameter is a denial, which says nothing about earlier calls. |
| 4 | `Server.InsufficientInstanceCapacity` after `pending` counted against the revision. | State reasons go through the same table as call errors, and become `Machine.refusal`. |
| 5 | A full or unavailable reservation was a denial. | It is a stockout. |
| 6 | User data runs once, and started a transient unit. A rebooted or recovered instance had no agent and could not end itself. | User data installs and enables a unit. |
| 7 | On-demand launches took any matching open reservation of the account. | They send the preference `none`, or the offering's reservation. |
| 8 | "One region per instance type" let one AWS region satisfy `min_regions`. | Machine types replace that advice. Such a configuration is refused if `min_regions` exceeds 1. |
| 9 | An uncertain launch closed after 20 s of absence, although reads may lag for 300 s. | The provider declares the delay: see [asynchronous refusals](../../decisions/asynchronous-refusals.md). |

A `pending` instance is not reported as provisioning. `RunInstances` answers nearly every stockout itself, and waiting for `running` would keep
a recovered zone in backoff for that long.
