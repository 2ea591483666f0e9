# A router is killed at one worker's rated 1,600 streams, and an idle router of one worker takes its clients.
# Run it on 10 idle cores, with --policy on-demand --set policy.extra_replicas=10000 --set harness.pin_cpus=true
# --set harness.generators=6.
extends: one-worker.yaml
name: worker-kill
seed: 1  # It selects the busy router.
duration_s: 35
service: {max_replicas: 6, min_regions: 1}
regions:
  azure-virginia: null
  aws-virginia: {geography: spare}
round_trip_ms:
  us-east: {spare: 1}
traffic:
  requests_per_s: [[0, 210]]
  resuming_share: 1
events:
  - {at_s: 25, type: kill, role: router, count: 1, for_s: 20}
