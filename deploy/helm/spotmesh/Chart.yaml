apiVersion: v2
name: spotmesh
description: Routers, controllers, ledgers and stores of one spotmesh service. Controllers create the replicas.
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.30.0-0"
