# Regions stock out, and each burst of launches meets a controller or store fault. Needs --store etcd.
extends: world.yaml
name: short-controller-faults
seed: 13
duration_s: 100
clouds:
  aws: {lost_reply_rate: 0.1}
  gcp: {lost_reply_rate: 0.1}
  azure: {lost_reply_rate: 0.1, list_delay_s: 10}
events:
  - {at_s: 2, type: stockout, targets: [aws-us-east, azure-eu-west], for_s: 60, on_demand: true}
  - {at_s: 4, type: reclaim, targets: [aws-us-east], fraction: 0.4, over_s: 2, for_s: 58}
  - {at_s: 5, type: kill, role: controller, count: 1, for_s: 8, disk: empty}
  - {at_s: 22, type: reclaim, targets: [azure-eu-west], fraction: 0.5, over_s: 2, for_s: 40}
  - {at_s: 23, type: pause, role: controller, count: 1, for_s: 18}
  - {at_s: 42, type: kill, role: store, count: 1, for_s: 5, disk: old}
  - {at_s: 52, type: api_outage, targets: [gcp-us-east], for_s: 10, mode: lost_reply}
  - {at_s: 54, type: reclaim, targets: [aws-eu-west], fraction: 0.5, over_s: 2, for_s: 20}
  - {at_s: 55, type: partition, role: controller, count: 1, from: store, for_s: 15}
  - {at_s: 72, type: partition, role: controller, count: 1, from: market, for_s: 10}
  - {at_s: 84, type: kill, role: controller, count: all, for_s: 6}
