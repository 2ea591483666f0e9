# Replicas as Pods, and the chart

## The problem

spotmesh could launch only on EC2, and most users who serve models already have a Kubernetes cluster.

## Choices

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The object per slot | A bare Pod with `restartPolicy: Never` | A Deployment or a Job recreates an evicted Pod, which launches the slot twice. A custom resource needs cluster-wide rights. |
| The fence | [One create per slot](launch-fencing.md) | A finalizer with an admission policy, or a ServiceAccount per slot. |
| The notice | SIGTERM, with a grace period of `notice_s` | Watching `DisruptionTarget` gives every replica the right to read Pods, and so the other slots' credentials. |
| The leader's deletion | A grace period of 1 s, with the UID as a precondition | The full period would hold the GPUs of a drained replica, because the agent takes SIGTERM for a notice. 0 removes the object while the process may run. |
| Other containers | Only as sidecars | A second ordinary container keeps the Pod alive after the agent exits, and gets SIGTERM while streams still need it. |
| The client | kubernetes-asyncio for credentials and transport, and msgspec for the few fields that are read | Its generated models parse every field of every Pod in a listing. Importing it costs 0.49 s and 57 MiB, so replicas do not. |
| The other roles | A StatefulSet each | The configuration names every process and its address, so a Deployment's random names do not fit. |

`scheduling_timeout_s` has no default. With a node autoscaler an unschedulable Pod is normal for minutes, and without one it is a stockout at once.
Either default would be wrong for half of the users. The `spot` and `on_demand` selectors are required too: an empty default would put the floor's on-demand replicas on spot nodes.

## What was run

etcd, the API server, the scheduler and the controller manager are real. No container runtime was available, so a stand-in for the kubelet runs each
container under bubblewrap, with its own process IDs, a read-only root, its volumes, a service account token and a hosts file. It does not
enforce users, resource limits or hooks, and has no Services, `exec` or port forwarding.

`tests/deploy/test_helm.py` runs the guide's commands, and then an eviction during a spot stockout and a SIGKILL of the leader, under four streaming clients.
In its first run all 121 streams were complete and exact, and no Pod remained. It takes 65 s.

`helm upgrade` with a new image was run once, in a namespace that enforces the `restricted` Pod security level. It replaced every Pod of the chart, and no replica.

No image was built. The Dockerfile's Python steps were run by hand on Python 3.11: a wheel from only the copied files, and its installation with the constraints and extras.
