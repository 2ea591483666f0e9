# The scenario of `spotmesh demo`. Load times and notices are far shorter than real ones, to fit in a minute.
name: demo
seed: 1
duration_s: 50

service: {ttft_target_s: 1.5, min_ready_replicas: 4, min_regions: 2, max_replicas: 48}

replica:
  load_time_s: 12
  load_time_jitter: 0.05
  load_failure_rate: 0
  rated_streams: 8
  tokens_per_s: 20
  first_token_s: 0.2
  prefill_tokens_per_s: 100000

clouds:
  aws:   {notice_s: 15, reclaim_spread_s: 5, spot_price: 10, on_demand_price: 30, on_demand_capacity: 8, api_calls_per_s: 2, api_burst: 20, list_delay_s: 2}
  gcp:   {notice_s: 8, reclaim_spread_s: 5, spot_price: 10, on_demand_price: 30, on_demand_capacity: 8, api_calls_per_s: 10, api_burst: 50, list_delay_s: 1}
  azure: {notice_s: 8, reclaim_spread_s: 5, spot_price: 10, on_demand_price: 30, on_demand_capacity: 8, api_calls_per_s: 5, api_burst: 50, list_delay_s: 3}

regions:
  aws-us-east:   {cloud: aws, geography: america, zones: {a: {spot_capacity: 5}, b: {spot_capacity: 5}}}
  aws-eu-west:   {cloud: aws, geography: europe, zones: {a: {spot_capacity: 5}, b: {spot_capacity: 5}}}
  gcp-us-east:   {cloud: gcp, geography: america, zones: {a: {spot_capacity: 5}, b: {spot_capacity: 5}}}
  azure-eu-west: {cloud: azure, geography: europe, zones: {a: {spot_capacity: 5}, b: {spot_capacity: 5}}}

round_trip_ms:
  america: {europe: 80}

traffic:
  requests_per_s: [[0, 40]]
  rate_noise: 0.02
  origins: {america: 0.6, europe: 0.4}
  kinds: {tools: 4, stop: 2, reasoning: 2, text: 2}
  lengths: null
  mean_output_tokens: 45
  tenant_count: 200
  tenant_zipf_exponent: 1.1
  max_retries: 2
  blind_retry_share: 0.3
  duplicate_share: 0.01
  disconnect_share: 0.02
  resuming_share: 1

events:
  - {at_s: 4, type: reclaim, targets: [gcp-us-east], fraction: 0.4, over_s: 8, for_s: 60}
  - {at_s: 16, type: kill, role: router, count: 1, for_s: 5}
  - {at_s: 22, type: reclaim, targets: [aws-us-east], fraction: 0.6, over_s: 6, for_s: 40}
