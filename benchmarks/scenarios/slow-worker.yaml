# One router with three workers, each at the load of one-worker.yaml. `python -m benchmarks.slow_worker` plays it.
extends: one-worker.yaml
name: slow-worker
duration_s: 115
service: {max_replicas: 28, min_regions: 1}
regions: {gcp-virginia: null, azure-virginia: null}
traffic:
  requests_per_s: [[0, 1130]]
