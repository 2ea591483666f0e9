# For one service, scraped as in prometheus.yml. docs/how-to/runbook.md has a section for each alert.
groups:
  - name: spotmesh-requests
    rules:
      - alert: SpotmeshRequestsRefused
        expr: |
          sum by (job) (rate(spotmesh_router_refused_total[5m]))
          > 0.01 * sum by (job) (
            rate(spotmesh_router_admitted_total[5m]) + rate(spotmesh_router_refused_total[5m])
          )
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Routers refuse over 1% of requests."
      - alert: SpotmeshStreamsFailing
        expr: |
          sum by (job) (rate(spotmesh_router_failed_total[5m]))
          > 0.001 * sum by (job) (rate(spotmesh_router_admitted_total[5m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 0.1% of admitted requests end with an error."
      - alert: SpotmeshFirstTokenSlow
        expr: |
          sum by (job) (rate(spotmesh_router_ttft_seconds_bucket{le="1.5"}[5m]))
          < 0.99 * sum by (job) (rate(spotmesh_router_ttft_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time to first token exceeds 1.5 s."
      - alert: SpotmeshUsageRecordsLost
        expr: increase(spotmesh_router_lost_usage_records_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Router {{ $labels.instance }} has lost usage records."
      - alert: SpotmeshRouterNotReady
        expr: spotmesh_router_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Router {{ $labels.instance }} cannot serve."
      - alert: SpotmeshRouterSaturated
        expr: max by (job, instance) (spotmesh_router_backlog_seconds) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Router {{ $labels.instance }} delays tokens by over 250 ms."

  - name: spotmesh-fleet
    rules:
      - alert: SpotmeshDegraded
        expr: |
          max by (job) (spotmesh_controller_degraded and on (instance) spotmesh_controller_is_leader == 1) == 1
          or min by (job) (spotmesh_router_degraded) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The floor is missed or clients are not served; `spotmesh status` gives the reason."
      - alert: SpotmeshAtMaxReplicas
        expr: |
          spotmesh_controller_target_replicas >= spotmesh_controller_max_replicas
          and on (instance) spotmesh_controller_is_leader == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The policy's target has reached max_replicas."
      - alert: SpotmeshOnDemandFallback
        expr: |
          sum by (job, instance) (spotmesh_controller_machines{capacity_type="on-demand"})
          > 0.25 * sum by (job, instance) (spotmesh_controller_machines)
          and on (instance) spotmesh_controller_is_leader == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Over a quarter of the machines are on-demand."
      - alert: SpotmeshCloudApiUnreachable
        expr: spotmesh_controller_api_reachable == 0 and on (instance) spotmesh_controller_is_leader == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader cannot reach the API of {{ $labels.region }}."
      - alert: SpotmeshUntrackedMachines
        expr: increase(spotmesh_controller_decisions_total{action="adopt"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A sweep found machines without a slot record."
      - alert: SpotmeshLaunchesPaused
        expr: spotmesh_controller_launches_paused == 1 and on (instance) spotmesh_controller_is_leader == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Launches are paused, so reclaimed replicas are not replaced."

  - name: spotmesh-control-plane
    rules:
      - alert: SpotmeshProcessDown
        expr: up{job="spotmesh"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} does not answer."
      - alert: SpotmeshNoLeader
        expr: absent(spotmesh_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is the leader."
      - alert: SpotmeshLedgerUnavailable
        expr: |
          max by (job, shard) (spotmesh_ledger_state{state="active"}) == 0
          or max by (job, shard) (up{job="spotmesh", role="ledger"}) == 0
          or absent(spotmesh_ledger_state)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A ledger shard has no active server."
      - alert: SpotmeshLedgerHalted
        expr: spotmesh_ledger_state{state="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "Ledger {{ $labels.instance }} found that its log lost a commit."
      - alert: SpotmeshStoreMemberNotReady
        expr: spotmesh_store_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "etcd member {{ $labels.instance }} does not vote or has no quorum."
      - alert: SpotmeshStoreNearQuota
        expr: spotmesh_store_database_bytes > 0.8 * spotmesh_store_quota_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "etcd member {{ $labels.instance }} has used 80% of quota_bytes."
      - alert: SpotmeshCertificateExpiring
        expr: |
          spotmesh_certificate_expiry_timestamp_seconds - time() < 30 * 86400
          or label_replace(
            min by (job, region) (spotmesh_controller_replica_certificate_expiry_timestamp_seconds),
            "file", "A replica certificate", "", ""
          ) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.file }} of {{ or $labels.instance $labels.region }} expires within 30 days."
