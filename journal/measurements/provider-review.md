# The providers, read against their vendors' documents

No provider has run against its cloud, and a fake shares its author's assumptions. So each was read by someone who had not written it. The readers were models, and called no cloud.
[EC2's reading](../bugs/providers/ec2-10-to-15-second-reading.md) has a file of its own.

## Azure

Sources: MicrosoftDocs/azure-compute-docs of 2026-12-12, and the models of azure-mgmt-compute.

| Finding | Fix |
| --- | --- |
| The host name had 64 characters, and a DNS label has at most 63. Python raises `UnicodeError` when it encodes such a name for a look-up. | It is cut to 63. |
| Trusted Launch with Secure Boot is the default for new machines, and an unsigned GPU driver then does not load. | The option `secure_boot`, off by default. |
| A late error with an unlisted code counted against the revision, although the image had not run. | It is a refusal, unless it concerns the guest. |
| One machine may be read 12 times per minute. Look-ups of a booting machine could reach 30. | At most one per 8 s. |
| The guide gave the replica's account no home directory, in which model servers write caches. | Added. |

Found correct: the event types and their notices, the API versions of Scheduled Events, the spot fields, and the opt-out of reservations.
Not checked: the `az` commands, the names of the roles' actions, and the price list's fields.

## Compute Engine

Sources: the discovery document, Google's REST reference, and the notes of Karpenter's provider for Google Cloud. The reader had the first complete version.

| Finding | Fix |
| --- | --- |
| Testing the permissions on a subnetwork needs `compute.subnetworks.list`, and the remedy did not name it. | The remedies name it, and its presumed counterpart for images. |
| A failed listing of disks, or of one instance's operations, discarded the zone's instances. Disks were listed every 2 s. | The listing is incomplete instead, and disks are listed every 10 s. |
| A zone that is removed from the configuration is not listed. | Not fixed. Its recorded machines are still looked up and deleted, and the guide states the limit. |
| An instance that the API hides for over 20 s can keep its disk for an hour. | Not fixed. The guarantees state the limit. |
| A spot price may omit the local SSDs of some machine types. | Unconfirmed, and left. |

Found correct: the scheduling fields, the extended notice, the filter on operations, the statuses, the quota metrics, and the names of shared reservations.

## Kubernetes

Sources: kubernetes/website, the kubelet's source, Karpenter's documentation and vLLM's issues. The test rig has no kubelet and no autoscaler, so it could show none of these.

| Finding | Fix |
| --- | --- |
| Karpenter evicts Pods without an owner to consolidate nodes, on-demand ones too. The example has a notice of 100 s and a load of 600 s, so that breaks the floor. | On-demand Pods have `karpenter.sh/do-not-disrupt`. Spot Pods must not, because Karpenter would then skip their eviction before a reclaim. |
| The kubelet also rejects a scheduled Pod with `NodeShutdown`, `NodeAffinity`, `TaintToleration`, `TopologyAffinityError` or `Evicted`. Those counted against the revision. | They are stockouts. |
| A Service named `vllm` in the namespace sets `VLLM_PORT` to a URL, and vLLM does not start. | `enableServiceLinks` is off by default. |

Found correct: the use of `DisruptionTarget`, which may be set on a Pod that then survives, and the deletion with a precondition.
An eviction for node pressure can give no grace period. The replica then ends as in a crash.

## Static hosts

There is no vendor, so the code was read against its own guide and the provider contract. No fault was found in the launch, the replay or the termination.
The guide had two gaps, both fixed. The deployment guide's account has no home directory. And the unit forbids setuid programs, so the agent cannot load NVIDIA's driver on demand.

## All providers in one service

`tests/providers/test_all_clouds.py` runs real controllers, routers, ledgers and agents on the three fakes and on a real Kubernetes control plane.
It reclaims a replica on each, causes a late stockout, kills the leader, and tears the service down under four streaming clients.
Ten runs passed, in 62 to 95 s on a loaded host, with 98 to 258 exact streams each and no failed or refused one.
It does not run the bootstrap modules or systemd. It does not count EC2's network interfaces, which moto keeps after a termination.

The simulated market can also refuse late, keep stopped machines and omit deleted ones. One run of `short/controller-faults.yaml` with those options had 5 late refusals, 5 reclaims and no bad request of 2,902.
Promise 4 held, but the run was too short to show that records settle. `smooth_streams` failed on 58 streams, all attributed to the load generator, with a longest gap of 0.38 s.
