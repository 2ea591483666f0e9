# The base of the scenarios that fit one machine: 12 replicas, in one region per geography.
# Run them with the options in spare.yaml, and with --set 'routers.*.worker_count=2', which gives each
# replica 8 links as at full size.
extends: spare.yaml
name: admission-reduced
duration_s: 60
service: {min_ready_replicas: 3, max_replicas: 12}
regions:
  aws-oregon: null
  aws-ireland: null
  aws-tokyo: null
  gcp-virginia: null
  gcp-oregon: null
  azure-virginia: null
  azure-amsterdam: null
  azure-tokyo: null
traffic:
  origins:
    us-east: [[25, 0.45], [45, 0.20]]
    europe: [[25, 0.20], [45, 0.45]]
