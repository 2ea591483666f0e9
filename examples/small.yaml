# A small world with no faults: 6 regions in 3 clouds, and weights that load in 10 s.
# 60 requests/s x 2.2 s = 132 streams, or about 13 replicas at rated load.
name: small
seed: 1
duration_s: 60

service:
  ttft_target_s: 1.5
  min_ready_replicas: 4
  min_regions: 2
  max_replicas: 40

replica:
  load_time_s: 10
  load_time_jitter: 0.05
  load_failure_rate: 0
  rated_streams: 10
  tokens_per_s: 30
  first_token_s: 0.2
  prefill_tokens_per_s: 100000

# Prices are per replica-hour. A region may override any key of its cloud.
clouds:
  aws:   {notice_s: 15, reclaim_spread_s: 5, spot_price: 10, on_demand_price: 30, on_demand_capacity: 8, api_calls_per_s: 2, api_burst: 20, list_delay_s: 2, lost_reply_rate: 0.01}
  gcp:   {notice_s: 10, reclaim_spread_s: 5, spot_price: 10, on_demand_price: 30, on_demand_capacity: 8, api_calls_per_s: 10, api_burst: 50, list_delay_s: 1, lost_reply_rate: 0.01}
  azure: {notice_s: 10, reclaim_spread_s: 5, spot_price: 10, on_demand_price: 30, on_demand_capacity: 8, api_calls_per_s: 5, api_burst: 50, list_delay_s: 3, lost_reply_rate: 0.01}

regions:
  aws-us-east:   {cloud: aws, geography: america, zones: {a: {spot_capacity: 4}, b: {spot_capacity: 4}}}
  aws-eu-west:   {cloud: aws, geography: europe, zones: {a: {spot_capacity: 4}}}
  gcp-us-east:   {cloud: gcp, geography: america, zones: {a: {spot_capacity: 4}, b: {spot_capacity: 4}}}
  gcp-eu-west:   {cloud: gcp, geography: europe, zones: {a: {spot_capacity: 4}}}
  azure-us-east: {cloud: azure, geography: america, zones: {a: {spot_capacity: 4}}}
  azure-eu-west: {cloud: azure, geography: europe, zones: {a: {spot_capacity: 4}}}

round_trip_ms:
  america: {europe: 80}

traffic:
  requests_per_s: [[0, 60]]
  rate_noise: 0.02
  origins: {america: 0.6, europe: 0.4}
  lengths: null
  mean_output_tokens: 60
  tenant_count: 200
  tenant_zipf_exponent: 1.1
  max_retries: 2
  blind_retry_share: 0.3
  duplicate_share: 0.01
  disconnect_share: 0.02
  slow_reader_share: 0.002

events: []
