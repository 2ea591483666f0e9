# A 12-region scenario at --fleet-scale 0.1 on one machine, with one router of two workers per geography.
# The default placement has a router in every region, whose workers would be nearly idle at this scale.
# Here they hold 1,500 to 3,500 streams each. With 24 cores:
#   spotmesh run examples/slow-routers.yaml --run-dir D --fleet-scale 0.1 \
#     --hosts examples/hosts/one-machine.yaml --set harness.pin_cpus=true
hosts:
  local:
    address: 127.0.0.1
    markets: [aws-us-east-1, gcp-us-east4, azure-eastus, aws-us-west-2, gcp-us-west1, azure-westus2,
              aws-eu-west-1, gcp-europe-west4, azure-westeurope, aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]
    routers: [aws-us-east-1, gcp-us-west1, azure-westeurope, aws-ap-northeast-1]
    workers_per_router: 2
    controllers: [aws-us-east-1, gcp-us-east4, azure-eastus]
    ledgers: [aws-us-east-1, gcp-us-east4]
    store_members: [aws-us-east-1, gcp-us-east4, azure-eastus]
    ledger_store_members: [aws-us-east-1, gcp-us-east4, azure-eastus]
