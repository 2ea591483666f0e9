# 130% of 1,200 rated streams, with aggressive retries.
extends: reduced.yaml
name: admission-reduced-overload
replica: {rated_streams: 100}
traffic: {requests_per_s: [[0, 197]], blind_retry_share: 0.8, max_retries: 4}
