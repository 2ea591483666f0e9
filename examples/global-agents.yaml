# Coding agents' conversations, with tool calls and answers of unknown length, while replicas, routers, a controller
# and one cloud's API fail. The ramp fills the empty caches, and is not scored. Scale it with --fleet-scale.
extends: global-conversations.yaml
name: global-agents
duration_s: 1200
score_from_s: 360
service: {initial_replicas: 400}
traffic:
  kinds: {tools: 0.55, reasoning: 0.35, text: 0.1}
  max_output_tokens: 3000
  answer_limit: 32000
  balancing: weighted
  resuming_share: 1
events:
  - {at_s: 370, type: stockout, targets: [aws-oregon, gcp-virginia, azure-amsterdam], for_s: 500}
  - {at_s: 410, type: reclaim, targets: [azure-virginia], fraction: 0.4, over_s: 90, for_s: 600}
  - {at_s: 440, type: kill, role: controller, count: 1, for_s: 30, disk: empty}
  - {at_s: 550, type: kill, role: router, count: 1, for_s: 60}
  - {at_s: 630, type: reclaim, targets: [gcp-oregon], fraction: 0.25, over_s: 2, for_s: 300, notice_s: 0}
  - {at_s: 690, type: api_outage, targets: [azure], mode: error, for_s: 400}
  - {at_s: 790, type: reclaim, targets: [aws-virginia], fraction: 0.4, over_s: 90, for_s: 400}
  - {at_s: 910, type: throttle, role: router, count: 2, cpu_share: 0.3, for_s: 100}
  - {at_s: 1030, type: reclaim, targets: [gcp-groningen], fraction: 0.4, over_s: 90, for_s: 170}
  - {at_s: 1100, type: kill, role: router, count: 1, for_s: 30}
