# A service on three core hosts and one router, with replicas in three clouds.
# Replace every host, ID and figure, and remove the regions of clouds that you do not use.
# docs/how-to/deployment.md has the steps, and docs/reference/configuration.md describes every field.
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

# Each machine has one GPU of 24 GB. Machines that differ more in speed need machine_types.
regions:
  aws-us-east-1:
    cloud: aws
    geography: america
    zones: [us-east-1a, us-east-1b]
    spot_price: 0.4
    on_demand_price: 1.0
    notice_s: 120
    provider: ec2
    provider_options:
      aws_region: us-east-1
      image_id: ami-00000000000000001
      instance_type: g6.2xlarge
      subnet_ids: {us-east-1a: subnet-00000001, us-east-1b: subnet-00000002}
      security_group_ids: [sg-00000001]
      instance_profile: spotmesh-replica
      parameter_path: /spotmesh/coder
  gcp-europe-west4:
    cloud: gcp
    geography: europe
    zones: [europe-west4-a, europe-west4-b]
    spot_price: 0.4
    on_demand_price: 0.9
    notice_s: 30
    provider: gce
    provider_options:
      project: my-project
      machine_type: g2-standard-8
      image: projects/my-project/global/images/family/replica
      subnetwork: projects/my-project/regions/europe-west4/subnetworks/replicas
      service_account: spotmesh-replica@my-project.iam.gserviceaccount.com
      secret_prefix: coder
  azure-eastus2:
    cloud: azure
    geography: america
    zones: ["1", "2"]
    spot_price: 0.6
    on_demand_price: 3.2
    notice_s: 30
    provider: azure
    provider_options:
      subscription_id: 00000000-0000-0000-0000-000000000000
      resource_group: coder-eastus2
      location: eastus2
      vm_size: Standard_NV36ads_A10_v5
      image_id: /subscriptions/00000000-0000-0000-0000-000000000000/resourceGroups/coder-eastus2/providers/Microsoft.Compute/galleries/images/images/replica/versions/1.0.0
      subnet_id: /subscriptions/00000000-0000-0000-0000-000000000000/resourceGroups/coder-eastus2/providers/Microsoft.Network/virtualNetworks/mesh/subnets/replicas
      identity_id: /subscriptions/00000000-0000-0000-0000-000000000000/resourceGroups/coder-eastus2/providers/Microsoft.ManagedIdentity/userAssignedIdentities/replica
      vault_id: /subscriptions/00000000-0000-0000-0000-000000000000/resourceGroups/coder-eastus2/providers/Microsoft.KeyVault/vaults/coder-eastus2
      ssh_public_key: ssh-ed25519 AAAA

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
