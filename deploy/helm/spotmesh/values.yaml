# docs/how-to/kubernetes.md has the steps, and deploy/helm/example-values.yaml a complete service.

# Built from the Dockerfile's default target.
image: ""
imagePullSecrets: []

# The service configuration without routers, controllers, control_store, ledger.shards and security,
# which the chart generates.
config: {}

# A Secret with cluster-token, admin-token, api-keys, ca.crt, node.crt, node.key, server.crt and server.key.
# Its keys appear in /etc/spotmesh, so it can also hold a region's kubeconfig_file. Default: the release's name.
secretName: ""

clusterDomain: cluster.local

# Select on-demand nodes here.
nodeSelector: {}
tolerations: []

router:
  replicas: 2
  # The region that is nearest to this cluster. Default: the first by name.
  region: ""
  # One per core in `resources`.
  workerCount: 1
  port: 8400
  # For a load balancer that terminates TLS. server.crt and server.key are then not needed.
  allowPlaintext: false
  drainTimeoutSeconds: 600
  service:
    type: ClusterIP
    annotations: {}
  # No CPU limit: throttling would stall a worker past the deadline for refusals.
  resources:
    requests: {cpu: 1, memory: 1Gi}

controller:
  replicas: 3
  # Credentials for other clouds.
  serviceAccountAnnotations: {}
  podLabels: {}
  env: []
  resources:
    requests: {cpu: 500m, memory: 512Mi}

ledger:
  replicas: 3
  resources:
    requests: {cpu: 500m, memory: 1Gi}

# The members of a store are fixed at installation.
controlStore:
  replicas: 3
  storageClassName: ""
  storage: 10Gi
  resources:
    requests: {cpu: 250m, memory: 512Mi}

ledgerStore:
  replicas: 3
  storageClassName: ""
  storage: 20Gi
  resources:
    requests: {cpu: 500m, memory: 2Gi}
