# For `spotmesh run --hosts`: a 12-region scenario at 25,000 requests/s, on 3 hosts of 4 cores and 40 of 8.
# Each list names one region per process. Routers have 64 workers in all, and their hosts also run the
# traffic generators. Replace the addresses and regions with your own, and add these options:
#   --set harness.pin_cpus=true --set harness.router_niceness=-15 --set harness.generators=88
hosts:
  control-1: {address: host-1, controllers: [aws-us-east-1], ledgers: [aws-us-east-1], store_members: [aws-us-east-1], ledger_store_members: [aws-us-east-1]}
  control-2: {address: host-2, controllers: [gcp-us-east4], ledgers: [gcp-us-east4], store_members: [gcp-us-east4], ledger_store_members: [gcp-us-east4]}
  control-3: {address: host-3, controllers: [azure-eastus], ledgers: [azure-eastus], store_members: [azure-eastus], ledger_store_members: [azure-eastus]}
  replicas-aws-us-east-1: {address: host-4, markets: [aws-us-east-1]}
  replicas-gcp-us-east4: {address: host-5, markets: [gcp-us-east4]}
  replicas-azure-eastus: {address: host-6, markets: [azure-eastus]}
  replicas-aws-us-west-2: {address: host-7, markets: [aws-us-west-2]}
  replicas-gcp-us-west1: {address: host-8, markets: [gcp-us-west1]}
  replicas-azure-westus2: {address: host-9, markets: [azure-westus2]}
  replicas-aws-eu-west-1: {address: host-10, markets: [aws-eu-west-1]}
  replicas-gcp-europe-west4: {address: host-11, markets: [gcp-europe-west4]}
  replicas-azure-westeurope: {address: host-12, markets: [azure-westeurope]}
  replicas-aws-ap-northeast-1: {address: host-13, markets: [aws-ap-northeast-1]}
  replicas-gcp-asia-northeast1: {address: host-14, markets: [gcp-asia-northeast1]}
  replicas-azure-japaneast: {address: host-15, markets: [azure-japaneast]}
  routers-us-east-1: {address: host-16, routers: [aws-us-east-1], workers_per_router: 3}
  routers-us-east-2: {address: host-17, routers: [gcp-us-east4], workers_per_router: 3}
  routers-us-east-3: {address: host-18, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-4: {address: host-19, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-5: {address: host-20, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-6: {address: host-21, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-7: {address: host-22, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-8: {address: host-23, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-9: {address: host-24, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-10: {address: host-25, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-west-1: {address: host-26, routers: [aws-us-west-2], workers_per_router: 3}
  routers-us-west-2: {address: host-27, routers: [gcp-us-west1], workers_per_router: 3}
  routers-us-west-3: {address: host-28, routers: [azure-westus2], workers_per_router: 3}
  routers-us-west-4: {address: host-29, routers: [aws-us-west-2], workers_per_router: 3}
  routers-us-west-5: {address: host-30, routers: [gcp-us-west1], workers_per_router: 2}
  routers-us-west-6: {address: host-31, routers: [azure-westus2], workers_per_router: 2}
  routers-europe-1: {address: host-32, routers: [aws-eu-west-1], workers_per_router: 3}
  routers-europe-2: {address: host-33, routers: [gcp-europe-west4], workers_per_router: 3}
  routers-europe-3: {address: host-34, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-4: {address: host-35, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-europe-5: {address: host-36, routers: [gcp-europe-west4], workers_per_router: 2}
  routers-europe-6: {address: host-37, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-7: {address: host-38, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-asia-1: {address: host-39, routers: [aws-ap-northeast-1], workers_per_router: 2}
  routers-asia-2: {address: host-40, routers: [gcp-asia-northeast1], workers_per_router: 2}
  routers-asia-3: {address: host-41, routers: [azure-japaneast], workers_per_router: 2}
  routers-asia-4: {address: host-42, routers: [aws-ap-northeast-1], workers_per_router: 2}
  routers-asia-5: {address: host-43, routers: [gcp-asia-northeast1], workers_per_router: 2}
