# Three routers of one worker, each at its rated 3,000 streams. One is killed, and the others take its clients.
# Run it on 16 idle cores, with --policy on-demand --set policy.extra_replicas=10000 --set harness.pin_cpus=true.
extends: one-worker.yaml
name: worker-kill
duration_s: 40
service: {max_replicas: 27}
traffic:
  requests_per_s: [[0, 1149]]
  resuming_share: 1
events:
  - {at_s: 25, type: kill, role: router, count: 1, for_s: 5}
