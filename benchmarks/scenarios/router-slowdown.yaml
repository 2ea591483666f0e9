# Three routers of one worker each slow down under resuming clients: first two of them, and then all.
# Reconnects and bad requests must end with each slowdown. Run it on 12 idle cores, with --policy on-demand
# --set policy.extra_replicas=10000 --set harness.generators=5 --set 'routers.*.worker_count=1'.
extends: ../../examples/global.yaml
name: router-slowdown
duration_s: 100
service: {max_replicas: 15, min_ready_replicas: 3}
replica: {load_failure_rate: 0}
regions:
  aws-oregon: null
  aws-ireland: null
  aws-tokyo: null
  gcp-oregon: null
  gcp-groningen: null
  gcp-tokyo: null
  azure-quincy: null
  azure-amsterdam: null
  azure-tokyo: null
round_trip_ms: null
traffic:
  requests_per_s: [[0, 600]]
  origins: {us-east: 1, us-west: null, europe: null, asia: null}
  kinds: {tools: 0.55, reasoning: 0.35, text: 0.1}
  resuming_share: 1
events:
  - {at_s: 20, type: throttle, role: router, count: 2, cpu_share: 0.3, for_s: 20}
  - {at_s: 50, type: throttle, role: router, count: 3, cpu_share: 0.12, for_s: 20}
