# A service on three core hosts and one router, with replicas on EC2. Replace every host, ID and figure.
# docs/deployment.md has the steps, and docs/configuration.md describes every field.
name: coder
model: coder
revision: "1"

min_ready_replicas: 4
min_regions: 2
max_replicas: 24
initial_replicas: 6

replica:
  load_time_s: 360
  rated_streams: 64
  tokens_per_s: 30
  first_token_s: 0.3
  prefill_tokens_per_s: 20000

engine:
  url: http://127.0.0.1:8000
  command:
    [/opt/vllm/bin/vllm, serve, "/models/coder/{revision}", --served-model-name, coder, --host, 127.0.0.1,
     --enable-prompt-tokens-details]

regions:
  aws-us-east-1:
    cloud: aws
    geography: america
    zones: [us-east-1a, us-east-1b]
    spot_price: 0.7
    on_demand_price: 2.0
    notice_s: 120
    provider: ec2
    provider_options:
      aws_region: us-east-1
      image_id: ami-00000000000000001
      instance_type: g6e.xlarge
      subnet_ids: {us-east-1a: subnet-00000001, us-east-1b: subnet-00000002}
      security_group_ids: [sg-00000001]
      instance_profile: spotmesh-replica
      parameter_path: /spotmesh/coder
  aws-eu-central-1:
    cloud: aws
    geography: europe
    zones: [eu-central-1a, eu-central-1b]
    spot_price: 0.8
    on_demand_price: 2.3
    notice_s: 120
    provider: ec2
    provider_options:
      aws_region: eu-central-1
      image_id: ami-00000000000000002
      instance_type: g6e.xlarge
      subnet_ids: {eu-central-1a: subnet-00000003, eu-central-1b: subnet-00000004}
      security_group_ids: [sg-00000002]
      instance_profile: spotmesh-replica
      parameter_path: /spotmesh/coder

round_trip_ms:
  america: {europe: 90}

routers:
  router-1:
    region: aws-us-east-1
    address: 0.0.0.0:443
    admin_address: router-1.example.com:8401
    worker_count: 2
    tls: {certificate_file: tls/server.crt, key_file: tls/server.key}

controllers:
  core-1: {address: "core-1.example.com:8402", admin_address: "core-1.example.com:8403"}
  core-2: {address: "core-2.example.com:8402", admin_address: "core-2.example.com:8403"}
  core-3: {address: "core-3.example.com:8402", admin_address: "core-3.example.com:8403"}

control_store:
  kind: etcd
  members:
    control-1:
      client_address: core-1.example.com:8410
      peer_address: core-1.example.com:8411
      supervisor_address: core-1.example.com:8412
      admin_address: core-1.example.com:8413
      data_directory: /var/lib/spotmesh/control
    control-2:
      client_address: core-2.example.com:8410
      peer_address: core-2.example.com:8411
      supervisor_address: core-2.example.com:8412
      admin_address: core-2.example.com:8413
      data_directory: /var/lib/spotmesh/control
    control-3:
      client_address: core-3.example.com:8410
      peer_address: core-3.example.com:8411
      supervisor_address: core-3.example.com:8412
      admin_address: core-3.example.com:8413
      data_directory: /var/lib/spotmesh/control

ledger:
  shards:
    - servers:
        core-1: {address: "core-1.example.com:8404", admin_address: "core-1.example.com:8405"}
        core-2: {address: "core-2.example.com:8404", admin_address: "core-2.example.com:8405"}
        core-3: {address: "core-3.example.com:8404", admin_address: "core-3.example.com:8405"}
      store:
        kind: etcd
        members:
          ledger-1:
            client_address: core-1.example.com:8420
            peer_address: core-1.example.com:8421
            supervisor_address: core-1.example.com:8422
            admin_address: core-1.example.com:8423
            data_directory: /var/lib/spotmesh/ledger
          ledger-2:
            client_address: core-2.example.com:8420
            peer_address: core-2.example.com:8421
            supervisor_address: core-2.example.com:8422
            admin_address: core-2.example.com:8423
            data_directory: /var/lib/spotmesh/ledger
          ledger-3:
            client_address: core-3.example.com:8420
            peer_address: core-3.example.com:8421
            supervisor_address: core-3.example.com:8422
            admin_address: core-3.example.com:8423
            data_directory: /var/lib/spotmesh/ledger

security:
  cluster_token_file: secrets/cluster-token
  admin_token_file: secrets/admin-token
  api_keys_file: secrets/api-keys
  tls: {certificate_file: tls/node.crt, key_file: tls/node.key, ca_file: tls/ca.crt}
