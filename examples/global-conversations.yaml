# Conversations on engines with a prefix cache, and a wave that takes 15% of the caches at once.
# Prefill is so slow that the fleet suffices only if turns return to their replica. Scale it with --fleet-scale.
extends: global.yaml
name: global-conversations
duration_s: 800
replica: {prefill_tokens_per_s: 12000, cache_tokens: 2000000}
traffic:
  conversations: traces/conversations.csv
  requests_per_s: [[0, 6000], [240, 20000]]
events:
  - {at_s: 360, type: reclaim, targets: [all], fraction: 0.15, over_s: 2, for_s: 60, notice_s: 30}
