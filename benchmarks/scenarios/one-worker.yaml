# A 64th of failover.yaml's traffic for one router worker, in one geography and without the faults.
extends: failover.yaml
name: one-worker
duration_s: 80
service: {max_replicas: 8, min_ready_replicas: 3}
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
  requests_per_s: [[0, 383]]
  origins: {us-east: 1, us-west: null, europe: null, asia: null}
events: []
