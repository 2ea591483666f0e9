# For `spotmesh run --hosts`: a 12-region scenario at 25,000 requests/s, on 115 hosts of 4 cores.
# Each list names one region per process. Routers have 128 workers in all, and their hosts also run the
# traffic generators. Replace the addresses and regions with your own, and add these options:
#   --set harness.pin_cpus=true --set harness.router_niceness=-15 --set harness.generators=120
hosts:
  control-1: {address: host-1, controllers: [aws-us-east-1], ledgers: [aws-us-east-1], store_members: [aws-us-east-1], ledger_store_members: [aws-us-east-1]}
  control-2: {address: host-2, controllers: [gcp-us-east4], ledgers: [gcp-us-east4], store_members: [gcp-us-east4], ledger_store_members: [gcp-us-east4]}
  control-3: {address: host-3, controllers: [azure-eastus], ledgers: [azure-eastus], store_members: [azure-eastus], ledger_store_members: [azure-eastus]}
  replicas-us-east-1: {address: host-4, markets: [aws-us-east-1], replicas: [gcp-us-east4, azure-eastus]}
  replicas-us-east-2: {address: host-5, markets: [gcp-us-east4], replicas: [aws-us-east-1, azure-eastus]}
  replicas-us-east-3: {address: host-6, markets: [azure-eastus], replicas: [aws-us-east-1, gcp-us-east4]}
  replicas-us-east-4: {address: host-7, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-5: {address: host-8, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-6: {address: host-9, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-7: {address: host-10, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-8: {address: host-11, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-9: {address: host-12, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-10: {address: host-13, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-11: {address: host-14, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-12: {address: host-15, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-13: {address: host-16, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-14: {address: host-17, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-15: {address: host-18, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-east-16: {address: host-19, replicas: [aws-us-east-1, gcp-us-east4, azure-eastus]}
  replicas-us-west-1: {address: host-20, markets: [aws-us-west-2], replicas: [gcp-us-west1, azure-westus2]}
  replicas-us-west-2: {address: host-21, markets: [gcp-us-west1], replicas: [aws-us-west-2, azure-westus2]}
  replicas-us-west-3: {address: host-22, markets: [azure-westus2], replicas: [aws-us-west-2, gcp-us-west1]}
  replicas-us-west-4: {address: host-23, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-5: {address: host-24, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-6: {address: host-25, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-7: {address: host-26, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-8: {address: host-27, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-9: {address: host-28, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-10: {address: host-29, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-11: {address: host-30, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-us-west-12: {address: host-31, replicas: [aws-us-west-2, gcp-us-west1, azure-westus2]}
  replicas-europe-1: {address: host-32, markets: [aws-eu-west-1], replicas: [gcp-europe-west4, azure-westeurope]}
  replicas-europe-2: {address: host-33, markets: [gcp-europe-west4], replicas: [aws-eu-west-1, azure-westeurope]}
  replicas-europe-3: {address: host-34, markets: [azure-westeurope], replicas: [aws-eu-west-1, gcp-europe-west4]}
  replicas-europe-4: {address: host-35, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-5: {address: host-36, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-6: {address: host-37, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-7: {address: host-38, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-8: {address: host-39, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-9: {address: host-40, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-10: {address: host-41, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-11: {address: host-42, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-europe-12: {address: host-43, replicas: [aws-eu-west-1, gcp-europe-west4, azure-westeurope]}
  replicas-asia-1: {address: host-44, markets: [aws-ap-northeast-1], replicas: [gcp-asia-northeast1, azure-japaneast]}
  replicas-asia-2: {address: host-45, markets: [gcp-asia-northeast1], replicas: [aws-ap-northeast-1, azure-japaneast]}
  replicas-asia-3: {address: host-46, markets: [azure-japaneast], replicas: [aws-ap-northeast-1, gcp-asia-northeast1]}
  replicas-asia-4: {address: host-47, replicas: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  replicas-asia-5: {address: host-48, replicas: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  replicas-asia-6: {address: host-49, replicas: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  replicas-asia-7: {address: host-50, replicas: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  replicas-asia-8: {address: host-51, replicas: [aws-ap-northeast-1, gcp-asia-northeast1, azure-japaneast]}
  routers-us-east-1: {address: host-52, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-2: {address: host-53, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-3: {address: host-54, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-4: {address: host-55, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-5: {address: host-56, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-6: {address: host-57, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-7: {address: host-58, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-8: {address: host-59, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-9: {address: host-60, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-10: {address: host-61, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-11: {address: host-62, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-12: {address: host-63, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-13: {address: host-64, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-14: {address: host-65, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-15: {address: host-66, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-16: {address: host-67, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-17: {address: host-68, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-18: {address: host-69, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-19: {address: host-70, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-east-20: {address: host-71, routers: [gcp-us-east4], workers_per_router: 2}
  routers-us-east-21: {address: host-72, routers: [azure-eastus], workers_per_router: 2}
  routers-us-east-22: {address: host-73, routers: [aws-us-east-1], workers_per_router: 2}
  routers-us-west-1: {address: host-74, routers: [aws-us-west-2], workers_per_router: 2}
  routers-us-west-2: {address: host-75, routers: [gcp-us-west1], workers_per_router: 2}
  routers-us-west-3: {address: host-76, routers: [azure-westus2], workers_per_router: 2}
  routers-us-west-4: {address: host-77, routers: [aws-us-west-2], workers_per_router: 2}
  routers-us-west-5: {address: host-78, routers: [gcp-us-west1], workers_per_router: 2}
  routers-us-west-6: {address: host-79, routers: [azure-westus2], workers_per_router: 2}
  routers-us-west-7: {address: host-80, routers: [aws-us-west-2], workers_per_router: 2}
  routers-us-west-8: {address: host-81, routers: [gcp-us-west1], workers_per_router: 2}
  routers-us-west-9: {address: host-82, routers: [azure-westus2], workers_per_router: 2}
  routers-us-west-10: {address: host-83, routers: [aws-us-west-2], workers_per_router: 2}
  routers-us-west-11: {address: host-84, routers: [gcp-us-west1], workers_per_router: 2}
  routers-us-west-12: {address: host-85, routers: [azure-westus2], workers_per_router: 2}
  routers-us-west-13: {address: host-86, routers: [aws-us-west-2], workers_per_router: 2}
  routers-us-west-14: {address: host-87, routers: [gcp-us-west1], workers_per_router: 2}
  routers-us-west-15: {address: host-88, routers: [azure-westus2], workers_per_router: 2}
  routers-us-west-16: {address: host-89, routers: [aws-us-west-2], workers_per_router: 2}
  routers-europe-1: {address: host-90, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-europe-2: {address: host-91, routers: [gcp-europe-west4], workers_per_router: 2}
  routers-europe-3: {address: host-92, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-4: {address: host-93, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-europe-5: {address: host-94, routers: [gcp-europe-west4], workers_per_router: 2}
  routers-europe-6: {address: host-95, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-7: {address: host-96, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-europe-8: {address: host-97, routers: [gcp-europe-west4], workers_per_router: 2}
  routers-europe-9: {address: host-98, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-10: {address: host-99, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-europe-11: {address: host-100, routers: [gcp-europe-west4], workers_per_router: 2}
  routers-europe-12: {address: host-101, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-13: {address: host-102, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-europe-14: {address: host-103, routers: [gcp-europe-west4], workers_per_router: 2}
  routers-europe-15: {address: host-104, routers: [azure-westeurope], workers_per_router: 2}
  routers-europe-16: {address: host-105, routers: [aws-eu-west-1], workers_per_router: 2}
  routers-asia-1: {address: host-106, routers: [aws-ap-northeast-1], workers_per_router: 2}
  routers-asia-2: {address: host-107, routers: [gcp-asia-northeast1], workers_per_router: 2}
  routers-asia-3: {address: host-108, routers: [azure-japaneast], workers_per_router: 2}
  routers-asia-4: {address: host-109, routers: [aws-ap-northeast-1], workers_per_router: 2}
  routers-asia-5: {address: host-110, routers: [gcp-asia-northeast1], workers_per_router: 2}
  routers-asia-6: {address: host-111, routers: [azure-japaneast], workers_per_router: 2}
  routers-asia-7: {address: host-112, routers: [aws-ap-northeast-1], workers_per_router: 2}
  routers-asia-8: {address: host-113, routers: [gcp-asia-northeast1], workers_per_router: 2}
  routers-asia-9: {address: host-114, routers: [azure-japaneast], workers_per_router: 2}
  routers-asia-10: {address: host-115, routers: [aws-ap-northeast-1], workers_per_router: 2}
