# Full size, with no faults: 12 regions in 3 clouds, and weights that load in 6 minutes.
# 25,000 requests/s x 8 s = 200,000 streams, or about 500 replicas at rated load.
# On one machine, add --stream-scale 0.02 or --fleet-scale 0.05.
name: global
seed: 1
duration_s: 600

service: {ttft_target_s: 1.5, min_ready_replicas: 80, min_regions: 3, max_replicas: 1200}

replica:
  load_time_s: 360
  load_time_jitter: 0.05
  load_failure_rate: 0.002
  rated_streams: 400
  tokens_per_s: 30
  first_token_s: 0.2
  prefill_tokens_per_s: 160000

clouds:
  aws: &cloud
    notice_s: 120
    reclaim_spread_s: 90
    spot_price: 10
    on_demand_price: 30
    on_demand_capacity: 80
    api_calls_per_s: 2
    api_burst: 20
    list_delay_s: 5
    lost_reply_rate: 0.01
  gcp:   {<<: *cloud, notice_s: 30, api_calls_per_s: 10, api_burst: 50, list_delay_s: 2}
  azure: {<<: *cloud, notice_s: 30, api_calls_per_s: 5, api_burst: 50, list_delay_s: 10}

regions:
  aws-virginia:    {cloud: aws, geography: us-east, zones: &three {a: &zone {spot_capacity: 30}, b: *zone, c: *zone}}
  aws-oregon:      {cloud: aws, geography: us-west, zones: *three}
  aws-ireland:     {cloud: aws, geography: europe, zones: &two {a: *zone, b: *zone}}
  aws-tokyo:       {cloud: aws, geography: asia, zones: *two}
  gcp-virginia:    {cloud: gcp, geography: us-east, zones: *three}
  gcp-oregon:      {cloud: gcp, geography: us-west, zones: *two}
  gcp-groningen:   {cloud: gcp, geography: europe, zones: *three}
  gcp-tokyo:       {cloud: gcp, geography: asia, zones: *two}
  azure-virginia:  {cloud: azure, geography: us-east, zones: *three}
  azure-quincy:    {cloud: azure, geography: us-west, zones: *three}
  azure-amsterdam: {cloud: azure, geography: europe, zones: *two}
  azure-tokyo:     {cloud: azure, geography: asia, zones: *two}

round_trip_ms:
  us-east: {us-west: 65, europe: 80, asia: 160}
  us-west: {europe: 140, asia: 100}
  europe: {asia: 230}

traffic:
  requests_per_s: [[0, 25000]]
  rate_noise: 0.02
  origins: {us-east: 0.35, us-west: 0.25, europe: 0.25, asia: 0.15}
  lengths: null
  mean_output_tokens: 234
  tenant_count: 10000
  tenant_zipf_exponent: 1.1
  max_retries: 2
  blind_retry_share: 0.3
  duplicate_share: 0.002
  disconnect_share: 0.02
  slow_reader_share: 0.002

events: []
