# A second reading of the EC2 provider against AWS's documents

The reader had not written the provider. The sources were botocore's service model, the EC2 user guide of 2023, AWS's pages on idempotency and quotas, and Karpenter's AWS provider. No call went to AWS.

| ID | Finding | Fix |
| --- | --- | --- |
| ec2-10 | `Server.InternalError` means that EC2 failed during the launch. It counted as a boot failure, against a revision that never ran. | It is a refusal. |
| ec2-11 | `validate --cloud` did not check `ec2:TerminateInstances`, without which every launch leaks. A dry run with an invented ID cannot satisfy a policy that requires the service's tag. | A dry run on one of the service's instances, or IAM's policy simulation with that tag while none runs. |
| ec2-12 | Quotas were checked only for G and P types. P5 has been listed both with its own spot quota and under that of all P types. `GetServiceQuota` can omit a quota at its default, which is 0 for GPUs, and that showed as a missing permission. Reserved launches were checked against the on-demand quota, which Capacity Blocks do not use. | All families, the first code that exists, and the default value as a fallback. Reservations need no quota. |
| ec2-13 | A mistyped reservation ID was reported as a skipped check. An interruptible reservation passed, although it needs another market type and can be reclaimed. Throttling by SSM and Service Quotas also looked like a missing permission. | All three fail the check. |
| ec2-14 | The price query's `EndTime` may be at most the current time, and came from the controller's clock. | It is omitted. Whether AWS rejects a future time is unconfirmed. |
| ec2-15 | The guide lacked the KMS permissions for volumes that a customer's key encrypts. | Added to the guide. |

## Read and found correct

- A token has at most 64 characters, and older pages promise 24 hours after termination. It binds every parameter but the region and the zone, and a slot never changes its zone.
- `shutting-down` is not billed. One-time spot requests allow only `terminate`. Tagging a spot request needs its resource in both IAM statements, as the guide says.
- The tag keys are valid for instance metadata. A missing notice is status 404.
- The stockout and quota codes cover Karpenter's list.

## Left

Scheduled events of on-demand instances, such as a retirement, are not read. Such an instance ends like a crash, and its streams resume elsewhere.
