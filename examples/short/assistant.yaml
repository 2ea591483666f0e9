# Conversations of every request kind, beside flex requests, while replicas are cut in four ways.
extends: world.yaml
name: short-assistant
seed: 16
duration_s: 45
replica: {cache_tokens: 200000}
traffic:
  conversations: ../traces/conversations.csv
  kinds: {tools: 4, stop: 2, reasoning: 3, text: 1}
  flex_requests_per_s: [[0, 10]]
events:
  - {at_s: 4, type: reclaim, targets: [gcp-us-east], fraction: 0.1, over_s: 1, for_s: 2, notice_s: 1}
  - {at_s: 18, type: kill, role: replica, count: 1, for_s: 1}
  - {at_s: 31, type: slow_replicas, targets: [aws], fraction: 0.1, speed: 0, for_s: 4}
  - {at_s: 38, type: pause, role: replica, count: 1, for_s: 4}
