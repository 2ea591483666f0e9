# Peak traffic on a fixed fleet with 3% spare capacity. From 80 s, each leader on the commit path fails in turn.
# A quarter of the replicas are in each geography, and 35, 25, 25 and 15% of the clients.
# Run it with --store etcd --policy on-demand --set policy.extra_replicas=10000, which holds max_replicas.
extends: ../../examples/global.yaml
name: failover
duration_s: 170
service: {max_replicas: 500}
replica: {load_failure_rate: 0}
traffic:
  # 24,513 requests/s x 7.921 s = 500 replicas x 400 rated streams / 1.03.
  requests_per_s: [[0, 24513]]
events:
  - {at_s: 80, type: kill, role: ledger, count: 1, for_s: 10}
  - {at_s: 100, type: pause, role: ledger_store, count: 1, for_s: 10}
  - {at_s: 125, type: kill, role: ledger_store, count: 1, for_s: 10}
  - {at_s: 150, type: kill, role: store, count: 1, for_s: 10}
