# For examples/global-four-times.yaml: about 2,400 replicas, 256 router workers and four ledger shards, on 101 hosts of
# 4 cores and 16 GB in one site. Delays are emulated. Replace the addresses with your own, and add these options:
#   --fleet-scale 4 --stream-scale 0.05 --store etcd --set harness.ledger_shards=4 --set harness.generators=50
#   --set harness.router_niceness=-15
# Every replica host runs an equal part of every region, so that the policy's placement cannot overload one.
# journal/measurements/four-times-sizing.md derives the counts.
hosts:
  control-1: {address: host-1, controllers: [aws-virginia], store_members: [aws-virginia]}
  control-2: {address: host-2, controllers: [gcp-virginia], store_members: [gcp-virginia]}
  control-3: {address: host-3, controllers: [azure-virginia], store_members: [azure-virginia]}
  ledgers-1: {address: host-4, ledgers: [aws-virginia], ledger_store_members: [aws-virginia], ledger_shards: [0, 1]}
  ledgers-2: {address: host-5, ledgers: [gcp-virginia], ledger_store_members: [gcp-virginia], ledger_shards: [0, 1]}
  ledgers-3: {address: host-6, ledgers: [azure-virginia], ledger_store_members: [azure-virginia], ledger_shards: [0, 1]}
  ledgers-4: {address: host-7, ledgers: [aws-virginia], ledger_store_members: [aws-virginia], ledger_shards: [2, 3]}
  ledgers-5: {address: host-8, ledgers: [gcp-virginia], ledger_store_members: [gcp-virginia], ledger_shards: [2, 3]}
  ledgers-6: {address: host-9, ledgers: [azure-virginia], ledger_store_members: [azure-virginia], ledger_shards: [2, 3]}
  replicas-1:
    address: host-10
    markets: [aws-virginia]
    replicas: [aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-2:
    address: host-11
    markets: [aws-oregon]
    replicas: [aws-virginia, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-3:
    address: host-12
    markets: [aws-ireland]
    replicas: [aws-virginia, aws-oregon, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-4:
    address: host-13
    markets: [aws-tokyo]
    replicas: [aws-virginia, aws-oregon, aws-ireland, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-5:
    address: host-14
    markets: [gcp-virginia]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-6:
    address: host-15
    markets: [gcp-oregon]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-7:
    address: host-16
    markets: [gcp-groningen]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-8:
    address: host-17
    markets: [gcp-tokyo]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-9:
    address: host-18
    markets: [azure-virginia]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-10:
    address: host-19
    markets: [azure-quincy]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-amsterdam, azure-tokyo]
  replicas-11:
    address: host-20
    markets: [azure-amsterdam]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-tokyo]
  replicas-12:
    address: host-21
    markets: [azure-tokyo]
    replicas: [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam]
  replicas-13:
    address: host-22
    replicas: &all [aws-virginia, aws-oregon, aws-ireland, aws-tokyo, gcp-virginia, gcp-oregon, gcp-groningen, gcp-tokyo, azure-virginia, azure-quincy, azure-amsterdam, azure-tokyo]
  replicas-14: {address: host-23, replicas: *all}
  replicas-15: {address: host-24, replicas: *all}
  replicas-16: {address: host-25, replicas: *all}
  replicas-17: {address: host-26, replicas: *all}
  replicas-18: {address: host-27, replicas: *all}
  replicas-19: {address: host-28, replicas: *all}
  replicas-20: {address: host-29, replicas: *all}
  replicas-21: {address: host-30, replicas: *all}
  replicas-22: {address: host-31, replicas: *all}
  replicas-23: {address: host-32, replicas: *all}
  replicas-24: {address: host-33, replicas: *all}
  replicas-25: {address: host-34, replicas: *all}
  replicas-26: {address: host-35, replicas: *all}
  replicas-27: {address: host-36, replicas: *all}
  replicas-28: {address: host-37, replicas: *all}
  replicas-29: {address: host-38, replicas: *all}
  replicas-30: {address: host-39, replicas: *all}
  replicas-31: {address: host-40, replicas: *all}
  replicas-32: {address: host-41, replicas: *all}
  replicas-33: {address: host-42, replicas: *all}
  replicas-34: {address: host-43, replicas: *all}
  replicas-35: {address: host-44, replicas: *all}
  replicas-36: {address: host-45, replicas: *all}
  replicas-37: {address: host-46, replicas: *all}
  replicas-38: {address: host-47, replicas: *all}
  replicas-39: {address: host-48, replicas: *all}
  replicas-40: {address: host-49, replicas: *all}
  routers-us-east-1: {address: host-50, routers: [aws-virginia], workers_per_router: 5}
  routers-us-east-2: {address: host-51, routers: [gcp-virginia], workers_per_router: 5}
  routers-us-east-3: {address: host-52, routers: [azure-virginia], workers_per_router: 5}
  routers-us-east-4: {address: host-53, routers: [aws-virginia], workers_per_router: 5}
  routers-us-east-5: {address: host-54, routers: [gcp-virginia], workers_per_router: 5}
  routers-us-east-6: {address: host-55, routers: [azure-virginia], workers_per_router: 5}
  routers-us-east-7: {address: host-56, routers: [aws-virginia], workers_per_router: 5}
  routers-us-east-8: {address: host-57, routers: [gcp-virginia], workers_per_router: 5}
  routers-us-east-9: {address: host-58, routers: [azure-virginia], workers_per_router: 5}
  routers-us-east-10: {address: host-59, routers: [aws-virginia], workers_per_router: 5}
  routers-us-east-11: {address: host-60, routers: [gcp-virginia], workers_per_router: 5}
  routers-us-east-12: {address: host-61, routers: [azure-virginia], workers_per_router: 5}
  routers-us-east-13: {address: host-62, routers: [aws-virginia], workers_per_router: 5}
  routers-us-east-14: {address: host-63, routers: [gcp-virginia], workers_per_router: 5}
  routers-us-east-15: {address: host-64, routers: [azure-virginia], workers_per_router: 5}
  routers-us-east-16: {address: host-65, routers: [aws-virginia], workers_per_router: 5}
  routers-us-east-17: {address: host-66, routers: [gcp-virginia], workers_per_router: 5}
  routers-us-east-18: {address: host-67, routers: [azure-virginia], workers_per_router: 5}
  routers-us-west-1: {address: host-68, routers: [aws-oregon], workers_per_router: 5}
  routers-us-west-2: {address: host-69, routers: [gcp-oregon], workers_per_router: 5}
  routers-us-west-3: {address: host-70, routers: [azure-quincy], workers_per_router: 5}
  routers-us-west-4: {address: host-71, routers: [aws-oregon], workers_per_router: 5}
  routers-us-west-5: {address: host-72, routers: [gcp-oregon], workers_per_router: 5}
  routers-us-west-6: {address: host-73, routers: [azure-quincy], workers_per_router: 5}
  routers-us-west-7: {address: host-74, routers: [aws-oregon], workers_per_router: 5}
  routers-us-west-8: {address: host-75, routers: [gcp-oregon], workers_per_router: 5}
  routers-us-west-9: {address: host-76, routers: [azure-quincy], workers_per_router: 5}
  routers-us-west-10: {address: host-77, routers: [aws-oregon], workers_per_router: 5}
  routers-us-west-11: {address: host-78, routers: [gcp-oregon], workers_per_router: 5}
  routers-us-west-12: {address: host-79, routers: [azure-quincy], workers_per_router: 5}
  routers-us-west-13: {address: host-80, routers: [aws-oregon], workers_per_router: 4}
  routers-europe-1: {address: host-81, routers: [aws-ireland], workers_per_router: 5}
  routers-europe-2: {address: host-82, routers: [gcp-groningen], workers_per_router: 5}
  routers-europe-3: {address: host-83, routers: [azure-amsterdam], workers_per_router: 5}
  routers-europe-4: {address: host-84, routers: [aws-ireland], workers_per_router: 5}
  routers-europe-5: {address: host-85, routers: [gcp-groningen], workers_per_router: 5}
  routers-europe-6: {address: host-86, routers: [azure-amsterdam], workers_per_router: 5}
  routers-europe-7: {address: host-87, routers: [aws-ireland], workers_per_router: 5}
  routers-europe-8: {address: host-88, routers: [gcp-groningen], workers_per_router: 5}
  routers-europe-9: {address: host-89, routers: [azure-amsterdam], workers_per_router: 5}
  routers-europe-10: {address: host-90, routers: [aws-ireland], workers_per_router: 5}
  routers-europe-11: {address: host-91, routers: [gcp-groningen], workers_per_router: 5}
  routers-europe-12: {address: host-92, routers: [azure-amsterdam], workers_per_router: 5}
  routers-europe-13: {address: host-93, routers: [aws-ireland], workers_per_router: 4}
  routers-asia-1: {address: host-94, routers: [aws-tokyo], workers_per_router: 5}
  routers-asia-2: {address: host-95, routers: [gcp-tokyo], workers_per_router: 5}
  routers-asia-3: {address: host-96, routers: [azure-tokyo], workers_per_router: 5}
  routers-asia-4: {address: host-97, routers: [aws-tokyo], workers_per_router: 5}
  routers-asia-5: {address: host-98, routers: [gcp-tokyo], workers_per_router: 5}
  routers-asia-6: {address: host-99, routers: [azure-tokyo], workers_per_router: 5}
  routers-asia-7: {address: host-100, routers: [aws-tokyo], workers_per_router: 4}
  routers-asia-8: {address: host-101, routers: [gcp-tokyo], workers_per_router: 4}
