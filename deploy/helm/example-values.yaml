# One service in one cluster, with Karpenter's node labels. Replace the images, zones, labels and figures.
image: registry.example.com/spotmesh:0.4.0
nodeSelector: {karpenter.sh/capacity-type: on-demand}

config:
  name: coder
  model: coder
  min_ready_replicas: 2
  max_replicas: 8
  initial_replicas: 2
  replica:
    load_time_s: 600  # From the Pod's creation: a new node, the image and the weights.
    rated_streams: 64
    tokens_per_s: 30
    first_token_s: 0.3
    prefill_tokens_per_s: 20000
  engine:
    url: http://127.0.0.1:8000
    command:
      [vllm, serve, Qwen/Qwen2.5-Coder-7B-Instruct, --served-model-name, coder, --host, 127.0.0.1,
       --enable-prompt-tokens-details]
  regions:
    cluster:
      cloud: aws
      geography: america
      zones: [us-east-1a, us-east-1b]
      spot_price: 0.7
      on_demand_price: 2.0
      notice_s: 100
      provider: kubernetes
      provider_options:
        namespace: spotmesh
        scheduling_timeout_s: 180
        spot:
          node_selector: {karpenter.sh/capacity-type: spot}
        on_demand:
          node_selector: {karpenter.sh/capacity-type: on-demand}
        pod_template:
          spec:
            tolerations:
              - {key: nvidia.com/gpu, operator: Exists}
            containers:
              - name: agent
                image: registry.example.com/spotmesh-replica:{revision}
                args: [agent, --config, /etc/spotmesh/spotmesh.json, --region, "{region}"]
                resources:
                  limits: {nvidia.com/gpu: 1}
                volumeMounts:
                  - {name: config, mountPath: /etc/spotmesh, readOnly: true}
                  - {name: shared-memory, mountPath: /dev/shm}
            volumes:
              - name: config
                projected:
                  sources:
                    - configMap: {name: spotmesh}
                    - secret: {name: spotmesh-replica}
              - {name: shared-memory, emptyDir: {medium: Memory}}
