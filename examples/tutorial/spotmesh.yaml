# The service of docs/tutorial.md. docs/reference/configuration.md describes every key.
name: tutorial
model: smollm

# Keep one replica ready in each of two regions. Never run more than four machines.
min_ready_replicas: 2
min_regions: 2
max_replicas: 4

# Refuse a request whose first token would take longer than this.
ttft_target_s: 5

# What one replica can do. These figures fit a small model on one busy CPU core.
replica:
  load_time_s: 60
  rated_streams: 2
  tokens_per_s: 4
  first_token_s: 1
  prefill_tokens_per_s: 100

# Each replica runs this command. spotmesh replaces {port} with a free port.
engine:
  url: "http://127.0.0.1:{port}"
  command:
    [llama/bin/llama-server, --model, model.gguf, --port, "{port}",
     --threads, "1", --parallel, "3", --ctx-size, "6144"]

# `spotmesh market` simulates these regions. Their machines are processes on this computer.
regions:
  east:
    cloud: simulated
    geography: local
    zones: [a]
    spot_price: 1.0
    on_demand_price: 3.0
    notice_s: 30
    provider: market
    provider_options: {address: "127.0.0.1:8406"}
  west:
    cloud: simulated
    geography: local
    zones: [a]
    spot_price: 1.1
    on_demand_price: 3.0
    notice_s: 30
    provider: market
    provider_options: {address: "127.0.0.1:8407"}

# Clients connect to `address`. Commands and monitoring use `admin_address`.
routers:
  router-1: {region: east, address: "127.0.0.1:8400", admin_address: "127.0.0.1:8401"}
  router-2: {region: west, address: "127.0.0.1:8408", admin_address: "127.0.0.1:8409"}

controllers:
  controller-1: {address: "127.0.0.1:8402", admin_address: "127.0.0.1:8403"}

control_store: {kind: sqlite, database_file: data/control.db}

ledger:
  shards:
    - store: {kind: sqlite, database_file: data/ledger.db}
      servers:
        ledger-1: {address: "127.0.0.1:8404", admin_address: "127.0.0.1:8405"}

security:
  cluster_token_file: secrets/cluster-token
  admin_token_file: secrets/admin-token
  api_keys_file: secrets/api-keys
