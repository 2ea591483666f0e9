# Lists each process's admin_address. Replace the example hosts.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: spotmesh
    authorization:
      # The output of `spotmesh metrics-token`, which authorizes only GET /metrics.
      credentials_file: /etc/prometheus/spotmesh/metrics-token
    # Without security.tls, remove scheme and tls_config.
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/spotmesh/ca.crt
      server_name: spotmesh.internal
    static_configs:
      - labels: {role: router}
        targets: ["router-1.example.com:8401"]
      - labels: {role: controller}
        targets: ["core-1.example.com:8403", "core-2.example.com:8403", "core-3.example.com:8403"]
      - labels: {role: ledger, shard: "0"}
        targets: ["core-1.example.com:8405", "core-2.example.com:8405", "core-3.example.com:8405"]
      - labels: {role: store, store: control}
        targets: ["core-1.example.com:8413", "core-2.example.com:8413", "core-3.example.com:8413"]
      - labels: {role: store, store: ledger-0}
        targets: ["core-1.example.com:8423", "core-2.example.com:8423", "core-3.example.com:8423"]
