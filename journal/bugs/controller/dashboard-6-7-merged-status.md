# dashboard-6, dashboard-7: the dashboard showed one controller's view

A model tester found both in Chromium at 03726a1. With a router cut off from the controllers, the page said `healthy` and 0.0% refused,
while `spotmesh status` said `degraded` and 31%. On a controller that was cut off from the replicas, it showed 0 ready while 15 served.

**Cause.** Only the command merged views. It too said `healthy` if it could not reach the silent router.

**Fix.** A controller runs the command's merge for `/status`, for the charts' samples and for `spotmesh_controller_degraded`. Processes
ask each other for `/status?local`, which 0.3.0 answers as it always did. Concurrent callers share one round of queries.

**When is a silent router accounted for?**

| Option | Verdict |
| --- | --- |
| When the replicas' counts show no unreported requests | Rejected. A router that reaches no replica refuses all its clients, and no count shows that. This is dashboard-6. |
| Never | Rejected. Every rolling restart would say `degraded`. |
| When it answers, or its host refuses the connection and the replicas' counts show no unreported requests | Chosen. The counts cover a firewall that rejects instead of dropping. |

`source` still names the controller that answers, because programs find the leader by asking each one.

**Tests.** tests/controller/status/test_merged_status.py, and `test_page_links_to_the_controllers_that_its_own_does_not_reach`.

**In Chromium,** on examples/small.yaml with gcp-eu-west partitioned from 10 to 45 s, all three controllers' pages said `degraded` in each
sample from 19 to 53 s, as the command did. The command said so at 13 s already, when the router's last report was still current for the
controllers. The simulator lets only the command cross a partition, so the pages could not know its 22 to 41% of refusals. They now say
"without 1 silent router" beside that figure, and the charts shade the period.

**Cost.** A router whose machine has vanished keeps the service `degraded` until it returns or leaves the configuration. Each standby asks
the other controllers every 2 s. `/status` takes up to 1.5 s during a partition.

**Limit.** Two callers on different sides of a partition get different figures. A router that the controllers' configuration lacks has no
known `admin_address`, so only the replicas' counts reveal it.
