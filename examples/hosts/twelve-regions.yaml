# For `spotmesh run --hosts`: a 12-region scenario at 25,000 requests/s, on 82 hosts of 8 cores.
# The control and ledger hosts need only 4. Each list names one region per process. A host of replicas runs about 17.
# Routers have 156 workers in all, and their hosts also run three traffic generators each.
# Replace the addresses and regions with your own, and add these options:
#   --set harness.pin_cpus=true --set harness.router_niceness=-15 --set harness.generators=110
#   --set harness.ledger_shards=2
hosts:
  control-1: {address: host-1, controllers: [aws-virginia], store_members: [aws-virginia], ledgers: [aws-virginia], ledger_store_members: [aws-virginia], ledger_shards: [0]}
  control-2: {address: host-2, controllers: [gcp-virginia], store_members: [gcp-virginia], ledgers: [gcp-virginia], ledger_store_members: [gcp-virginia], ledger_shards: [0]}
  control-3: {address: host-3, controllers: [azure-virginia], store_members: [azure-virginia], ledgers: [azure-virginia], ledger_store_members: [azure-virginia], ledger_shards: [0]}
  ledger-1: {address: host-4, ledgers: [aws-virginia], ledger_store_members: [aws-virginia], ledger_shards: [1]}
  ledger-2: {address: host-5, ledgers: [gcp-virginia], ledger_store_members: [gcp-virginia], ledger_shards: [1]}
  ledger-3: {address: host-6, ledgers: [azure-virginia], ledger_store_members: [azure-virginia], ledger_shards: [1]}
  replicas-us-east-1: {address: host-7, markets: [aws-virginia], replicas: [gcp-virginia, azure-virginia]}
  replicas-us-east-2: {address: host-8, markets: [gcp-virginia], replicas: [aws-virginia, azure-virginia]}
  replicas-us-east-3: {address: host-9, markets: [azure-virginia], replicas: [aws-virginia, gcp-virginia]}
  replicas-us-east-4: {address: host-10, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-5: {address: host-11, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-6: {address: host-12, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-7: {address: host-13, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-8: {address: host-14, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-9: {address: host-15, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-10: {address: host-16, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-east-11: {address: host-17, replicas: [aws-virginia, gcp-virginia, azure-virginia]}
  replicas-us-west-1: {address: host-18, markets: [aws-oregon], replicas: [gcp-oregon, azure-quincy]}
  replicas-us-west-2: {address: host-19, markets: [gcp-oregon], replicas: [aws-oregon, azure-quincy]}
  replicas-us-west-3: {address: host-20, markets: [azure-quincy], replicas: [aws-oregon, gcp-oregon]}
  replicas-us-west-4: {address: host-21, replicas: [aws-oregon, gcp-oregon, azure-quincy]}
  replicas-us-west-5: {address: host-22, replicas: [aws-oregon, gcp-oregon, azure-quincy]}
  replicas-us-west-6: {address: host-23, replicas: [aws-oregon, gcp-oregon, azure-quincy]}
  replicas-us-west-7: {address: host-24, replicas: [aws-oregon, gcp-oregon, azure-quincy]}
  replicas-us-west-8: {address: host-25, replicas: [aws-oregon, gcp-oregon, azure-quincy]}
  replicas-us-west-9: {address: host-26, replicas: [aws-oregon, gcp-oregon, azure-quincy]}
  replicas-europe-1: {address: host-27, markets: [aws-ireland], replicas: [gcp-groningen, azure-amsterdam]}
  replicas-europe-2: {address: host-28, markets: [gcp-groningen], replicas: [aws-ireland, azure-amsterdam]}
  replicas-europe-3: {address: host-29, markets: [azure-amsterdam], replicas: [aws-ireland, gcp-groningen]}
  replicas-europe-4: {address: host-30, replicas: [aws-ireland, gcp-groningen, azure-amsterdam]}
  replicas-europe-5: {address: host-31, replicas: [aws-ireland, gcp-groningen, azure-amsterdam]}
  replicas-europe-6: {address: host-32, replicas: [aws-ireland, gcp-groningen, azure-amsterdam]}
  replicas-europe-7: {address: host-33, replicas: [aws-ireland, gcp-groningen, azure-amsterdam]}
  replicas-europe-8: {address: host-34, replicas: [aws-ireland, gcp-groningen, azure-amsterdam]}
  replicas-europe-9: {address: host-35, replicas: [aws-ireland, gcp-groningen, azure-amsterdam]}
  replicas-asia-1: {address: host-36, markets: [aws-tokyo], replicas: [gcp-tokyo, azure-tokyo]}
  replicas-asia-2: {address: host-37, markets: [gcp-tokyo], replicas: [aws-tokyo, azure-tokyo]}
  replicas-asia-3: {address: host-38, markets: [azure-tokyo], replicas: [aws-tokyo, gcp-tokyo]}
  replicas-asia-4: {address: host-39, replicas: [aws-tokyo, gcp-tokyo, azure-tokyo]}
  replicas-asia-5: {address: host-40, replicas: [aws-tokyo, gcp-tokyo, azure-tokyo]}
  replicas-asia-6: {address: host-41, replicas: [aws-tokyo, gcp-tokyo, azure-tokyo]}
  replicas-asia-7: {address: host-42, replicas: [aws-tokyo, gcp-tokyo, azure-tokyo]}
  replicas-asia-8: {address: host-43, replicas: [aws-tokyo, gcp-tokyo, azure-tokyo]}
  routers-us-east-1: {address: host-44, routers: [aws-virginia], workers_per_router: 4}
  routers-us-east-2: {address: host-45, routers: [gcp-virginia], workers_per_router: 4}
  routers-us-east-3: {address: host-46, routers: [azure-virginia], workers_per_router: 4}
  routers-us-east-4: {address: host-47, routers: [aws-virginia], workers_per_router: 4}
  routers-us-east-5: {address: host-48, routers: [gcp-virginia], workers_per_router: 4}
  routers-us-east-6: {address: host-49, routers: [azure-virginia], workers_per_router: 4}
  routers-us-east-7: {address: host-50, routers: [aws-virginia], workers_per_router: 4}
  routers-us-east-8: {address: host-51, routers: [gcp-virginia], workers_per_router: 4}
  routers-us-east-9: {address: host-52, routers: [azure-virginia], workers_per_router: 4}
  routers-us-east-10: {address: host-53, routers: [aws-virginia], workers_per_router: 4}
  routers-us-east-11: {address: host-54, routers: [gcp-virginia], workers_per_router: 4}
  routers-us-east-12: {address: host-55, routers: [azure-virginia], workers_per_router: 4}
  routers-us-east-13: {address: host-56, routers: [aws-virginia], workers_per_router: 4}
  routers-us-west-1: {address: host-57, routers: [aws-oregon], workers_per_router: 4}
  routers-us-west-2: {address: host-58, routers: [gcp-oregon], workers_per_router: 4}
  routers-us-west-3: {address: host-59, routers: [azure-quincy], workers_per_router: 4}
  routers-us-west-4: {address: host-60, routers: [aws-oregon], workers_per_router: 4}
  routers-us-west-5: {address: host-61, routers: [gcp-oregon], workers_per_router: 4}
  routers-us-west-6: {address: host-62, routers: [azure-quincy], workers_per_router: 4}
  routers-us-west-7: {address: host-63, routers: [aws-oregon], workers_per_router: 4}
  routers-us-west-8: {address: host-64, routers: [gcp-oregon], workers_per_router: 4}
  routers-us-west-9: {address: host-65, routers: [azure-quincy], workers_per_router: 4}
  routers-us-west-10: {address: host-66, routers: [aws-oregon], workers_per_router: 4}
  routers-europe-1: {address: host-67, routers: [aws-ireland], workers_per_router: 4}
  routers-europe-2: {address: host-68, routers: [gcp-groningen], workers_per_router: 4}
  routers-europe-3: {address: host-69, routers: [azure-amsterdam], workers_per_router: 4}
  routers-europe-4: {address: host-70, routers: [aws-ireland], workers_per_router: 4}
  routers-europe-5: {address: host-71, routers: [gcp-groningen], workers_per_router: 4}
  routers-europe-6: {address: host-72, routers: [azure-amsterdam], workers_per_router: 4}
  routers-europe-7: {address: host-73, routers: [aws-ireland], workers_per_router: 4}
  routers-europe-8: {address: host-74, routers: [gcp-groningen], workers_per_router: 4}
  routers-europe-9: {address: host-75, routers: [azure-amsterdam], workers_per_router: 4}
  routers-europe-10: {address: host-76, routers: [aws-ireland], workers_per_router: 4}
  routers-asia-1: {address: host-77, routers: [aws-tokyo], workers_per_router: 4}
  routers-asia-2: {address: host-78, routers: [gcp-tokyo], workers_per_router: 4}
  routers-asia-3: {address: host-79, routers: [azure-tokyo], workers_per_router: 4}
  routers-asia-4: {address: host-80, routers: [aws-tokyo], workers_per_router: 4}
  routers-asia-5: {address: host-81, routers: [gcp-tokyo], workers_per_router: 4}
  routers-asia-6: {address: host-82, routers: [azure-tokyo], workers_per_router: 4}
