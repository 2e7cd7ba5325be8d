# docs/tasks/run-on-kubernetes.md says how to use these.

image:
  # Where you have pushed the image from `make image`. Both are required.
  repository: ""
  tag: ""
  pullSecrets: []

# A Secret with enrolment tokens: "nodes" for gateways, ingest processes, referees and recorders, and "workers" for workers.
enrolmentSecret: tombola-enrolment

# Where the pods are, if this release has only one zone. Otherwise Kubernetes 1.35 and later tell each pod its own.
region: ""
zone: ""

# Adds a PodMonitor, which needs the Prometheus operator. Its jobs have the names that deploy/alerts.yml expects.
podMonitor:
  enabled: false
  labels: {}

# Every role has these keys. Set one here for all roles, or under a role for that alone.
common:
  # Keys of the role's section in tombola.yaml.
  config: {}
  # More variables, volumes and mounts, as for a secret or a certificate. A role's own are added to these.
  env: []
  volumes: []
  volumeMounts: []
  # A claim keeps a node's key, so that a restart needs no token. It also has a gateway's debts and a worker's tickets.
  persistence:
    enabled: true
    size: 1Gi
    storageClass: ""
  maxUnavailable: 1
  autoscaling:
    enabled: false
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

gateway:
  replicas: 3
  # The base URL of your load balancer or CDN. Channels' URLs have it. Required.
  publicURL: ""
  # Where publishers reach one gateway, and where workers, other nodes and staff do. They can have $(POD_IP), $(POD_NAME) and $(HOST_IP).
  url: http://$(POD_IP):8080
  advertiseLink: $(POD_IP):7200
  # For how long a pod that is stopped goes on serving, while balancers drop it.
  drainSeconds: 30
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  service:
    type: ClusterIP
    annotations: {}
  ingress:
    host: ""
    className: ""
    tlsSecret: ""
    annotations: {}
  autoscaling:
    maxReplicas: 12
    metrics:
      - type: Pods
        pods:
          metric: {name: tombola_admission_used_ratio}
          target: {type: AverageValue, averageValue: 500m}

ingest:
  replicas: 3
  # The name at which encoders reach its Service. Required.
  host: ""
  # For how long a pod that is stopped keeps its encoders.
  drainSeconds: 3600
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}
  config:
    # Three quarters of the limit above.
    memory_mb: 3072
  service:
    type: LoadBalancer
    annotations: {}
  autoscaling:
    maxReplicas: 12
    metrics:
      - type: Pods
        pods:
          metric: {name: tombola_ingest_encoders}
          target: {type: AverageValue, averageValue: "60"}

referee:
  replicas: 2
  resources:
    requests: {cpu: "2", memory: 2Gi}
    limits: {memory: 2Gi}

# The workers of one release have one operator. A network needs two operators.
worker:
  replicas: 0
  # A worker keeps as many cores busy as its limit allows.
  resources:
    requests: {cpu: "4", memory: 4Gi}
    limits: {cpu: "4", memory: 4Gi}
  autoscaling:
    maxReplicas: 50
    metrics:
      - type: Resource
        resource:
          name: cpu
          target: {type: Utilization, averageUtilization: 60}

# For recordings, run two or more, and set config.store to an S3 URL.
recorder:
  replicas: 0
  advertiseLink: $(POD_IP):7400
  resources:
    requests: {cpu: "1", memory: 4Gi}
    limits: {memory: 4Gi}
  persistence:
    size: 100Gi

# One pod, whose claim has its tokens and its accounts' keys.
api:
  enabled: false
  # A Secret with network.json and admin.key.
  secret: tombola-admin
  # The addresses or ranges of your ingress's pods. Required.
  behind: []
  resources:
    requests: {cpu: 250m, memory: 512Mi}
    limits: {memory: 512Mi}
  ingress:
    host: ""
    className: ""
    tlsSecret: ""
    annotations: {}
