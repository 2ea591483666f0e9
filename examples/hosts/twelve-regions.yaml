# For `spotmesh run --hosts`: 25 hosts of 8 cores for a 12-region scenario at 25,000 requests/s.
# Each list names one region per process. Routers have 64 workers in all, and their hosts also run the
# traffic generators. Replace the addresses with your own.
hosts:
  control-1: {address: host-1, controllers: [aws-us-east-1], ledgers: [aws-us-east-1], store_members: [aws-us-east-1], ledger_store_members: [aws-us-east-1]}
  control-2: {address: host-2, controllers: [gcp-us-east4], ledgers: [gcp-us-east4], store_members: [gcp-us-east4], ledger_store_members: [gcp-us-east4]}
  control-3: {address: host-3, controllers: [azure-eastus], ledgers: [azure-eastus], store_members: [azure-eastus], ledger_store_members: [azure-eastus]}
  replicas-us-east-1: {address: host-4, markets: [aws-us-east-1, gcp-us-east4]}
  replicas-us-east-2: {address: host-5, markets: [azure-eastus]}
  replicas-us-west-1: {address: host-6, markets: [aws-us-west-2, gcp-us-west1]}
  replicas-us-west-2: {address: host-7, markets: [azure-westus2], store_members: [aws-us-west-2, gcp-us-west1]}
  replicas-europe: {address: host-8, markets: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-asia: {address: host-9, markets: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  routers-us-east-1: {address: host-10, routers: [aws-us-east-1], workers_per_router: 5}
  routers-us-east-2: {address: host-11, routers: [gcp-us-east4], workers_per_router: 5}
  routers-us-east-3: {address: host-12, routers: [azure-eastus], workers_per_router: 4}
  routers-us-east-4: {address: host-13, routers: [aws-us-east-1], workers_per_router: 4}
  routers-us-east-5: {address: host-14, routers: [gcp-us-east4], workers_per_router: 4}
  routers-us-west-1: {address: host-15, routers: [aws-us-west-2], workers_per_router: 4}
  routers-us-west-2: {address: host-16, routers: [gcp-us-west1], workers_per_router: 4}
  routers-us-west-3: {address: host-17, routers: [azure-westus2], workers_per_router: 4}
  routers-us-west-4: {address: host-18, routers: [aws-us-west-2], workers_per_router: 4}
  routers-europe-1: {address: host-19, routers: [aws-eu-west-1], workers_per_router: 4}
  routers-europe-2: {address: host-20, routers: [gcp-europe-west4], workers_per_router: 4}
  routers-europe-3: {address: host-21, routers: [azure-westeurope], workers_per_router: 4}
  routers-europe-4: {address: host-22, routers: [gcp-europe-west4], workers_per_router: 4}
  routers-asia-1: {address: host-23, routers: [aws-ap-northeast-1], workers_per_router: 4}
  routers-asia-2: {address: host-24, routers: [gcp-asia-northeast1], workers_per_router: 3}
  routers-asia-3: {address: host-25, routers: [azure-japaneast], workers_per_router: 3}
