# For `spotmesh run --hosts`: a 12-region scenario at 25,000 requests/s, on 3 hosts of 4 cores and 54 of 8.
# Each list names one region per process. Routers have 128 workers in all, and their hosts also run the
# traffic generators. Replace the addresses and regions with your own, and add these options:
#   --set harness.pin_cpus=true --set harness.router_niceness=-15 --set harness.generators=96
hosts:
  control-1: {address: host-1, controllers: [aws-us-east-1], ledgers: [aws-us-east-1], store_members: [aws-us-east-1], ledger_store_members: [aws-us-east-1]}
  control-2: {address: host-2, controllers: [gcp-us-east4], ledgers: [gcp-us-east4], store_members: [gcp-us-east4], ledger_store_members: [gcp-us-east4]}
  control-3: {address: host-3, controllers: [azure-eastus], ledgers: [azure-eastus], store_members: [azure-eastus], ledger_store_members: [azure-eastus]}
  replicas-aws-us-east-1-1: {address: host-4, markets: [aws-us-east-1]}
  replicas-aws-us-east-1-2: {address: host-5, replicas: [aws-us-east-1]}
  replicas-gcp-us-east4-1: {address: host-6, markets: [gcp-us-east4]}
  replicas-gcp-us-east4-2: {address: host-7, replicas: [gcp-us-east4]}
  replicas-azure-eastus-1: {address: host-8, markets: [azure-eastus]}
  replicas-azure-eastus-2: {address: host-9, replicas: [azure-eastus]}
  replicas-aws-us-west-2-1: {address: host-10, markets: [aws-us-west-2]}
  replicas-aws-us-west-2-2: {address: host-11, replicas: [aws-us-west-2]}
  replicas-gcp-us-west1-1: {address: host-12, markets: [gcp-us-west1]}
  replicas-gcp-us-west1-2: {address: host-13, replicas: [gcp-us-west1]}
  replicas-azure-westus2-1: {address: host-14, markets: [azure-westus2]}
  replicas-azure-westus2-2: {address: host-15, replicas: [azure-westus2]}
  replicas-aws-eu-west-1-1: {address: host-16, markets: [aws-eu-west-1]}
  replicas-aws-eu-west-1-2: {address: host-17, replicas: [aws-eu-west-1]}
  replicas-gcp-europe-west4-1: {address: host-18, markets: [gcp-europe-west4]}
  replicas-gcp-europe-west4-2: {address: host-19, replicas: [gcp-europe-west4]}
  replicas-azure-westeurope-1: {address: host-20, markets: [azure-westeurope]}
  replicas-azure-westeurope-2: {address: host-21, replicas: [azure-westeurope]}
  replicas-aws-ap-northeast-1-1: {address: host-22, markets: [aws-ap-northeast-1]}
  replicas-gcp-asia-northeast1-1: {address: host-23, markets: [gcp-asia-northeast1]}
  replicas-azure-japaneast-1: {address: host-24, markets: [azure-japaneast]}
  replicas-asia: {address: host-25, replicas: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  routers-us-east-1: {address: host-26, routers: [aws-us-east-1], workers_per_router: 4}
  routers-us-east-2: {address: host-27, routers: [gcp-us-east4], workers_per_router: 4}
  routers-us-east-3: {address: host-28, routers: [azure-eastus], workers_per_router: 4}
  routers-us-east-4: {address: host-29, routers: [aws-us-east-1], workers_per_router: 4}
  routers-us-east-5: {address: host-30, routers: [gcp-us-east4], workers_per_router: 4}
  routers-us-east-6: {address: host-31, routers: [azure-eastus], workers_per_router: 4}
  routers-us-east-7: {address: host-32, routers: [aws-us-east-1], workers_per_router: 4}
  routers-us-east-8: {address: host-33, routers: [gcp-us-east4], workers_per_router: 4}
  routers-us-east-9: {address: host-34, routers: [azure-eastus], workers_per_router: 4}
  routers-us-east-10: {address: host-35, routers: [aws-us-east-1], workers_per_router: 4}
  routers-us-east-11: {address: host-36, routers: [gcp-us-east4], workers_per_router: 4}
  routers-us-west-1: {address: host-37, routers: [aws-us-west-2], workers_per_router: 4}
  routers-us-west-2: {address: host-38, routers: [gcp-us-west1], workers_per_router: 4}
  routers-us-west-3: {address: host-39, routers: [azure-westus2], workers_per_router: 4}
  routers-us-west-4: {address: host-40, routers: [aws-us-west-2], workers_per_router: 4}
  routers-us-west-5: {address: host-41, routers: [gcp-us-west1], workers_per_router: 4}
  routers-us-west-6: {address: host-42, routers: [azure-westus2], workers_per_router: 4}
  routers-us-west-7: {address: host-43, routers: [aws-us-west-2], workers_per_router: 4}
  routers-us-west-8: {address: host-44, routers: [gcp-us-west1], workers_per_router: 4}
  routers-europe-1: {address: host-45, routers: [aws-eu-west-1], workers_per_router: 4}
  routers-europe-2: {address: host-46, routers: [gcp-europe-west4], workers_per_router: 4}
  routers-europe-3: {address: host-47, routers: [azure-westeurope], workers_per_router: 4}
  routers-europe-4: {address: host-48, routers: [aws-eu-west-1], workers_per_router: 4}
  routers-europe-5: {address: host-49, routers: [gcp-europe-west4], workers_per_router: 4}
  routers-europe-6: {address: host-50, routers: [azure-westeurope], workers_per_router: 4}
  routers-europe-7: {address: host-51, routers: [aws-eu-west-1], workers_per_router: 4}
  routers-europe-8: {address: host-52, routers: [gcp-europe-west4], workers_per_router: 4}
  routers-asia-1: {address: host-53, routers: [aws-ap-northeast-1], workers_per_router: 4}
  routers-asia-2: {address: host-54, routers: [gcp-asia-northeast1], workers_per_router: 4}
  routers-asia-3: {address: host-55, routers: [azure-japaneast], workers_per_router: 4}
  routers-asia-4: {address: host-56, routers: [aws-ap-northeast-1], workers_per_router: 4}
  routers-asia-5: {address: host-57, routers: [gcp-asia-northeast1], workers_per_router: 4}
