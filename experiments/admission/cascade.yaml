# Half of two clouds is reclaimed while no market sells, and most clients retry blindly: 15 of 24 replicas
# remain for a demand of 22. Replacements are ready only after the run. Keep the default policy, which buys spot.
extends: reduced.yaml
name: admission-cascade
seed: 12
duration_s: 120
service: {max_replicas: 24}
replica: {rated_streams: 100}
clouds: {gcp: {notice_s: 10}, azure: {notice_s: 10}}
traffic: {requests_per_s: [[0, 278]], blind_retry_share: 0.8, max_retries: 4}
events:
  - {at_s: 8, type: stockout, targets: [all], for_s: 60, on_demand: true}
  - {at_s: 10, type: reclaim, targets: [gcp, azure], fraction: 0.5, over_s: 15, for_s: 110}
