# A release that has every role. Copy it, and put in your own names.
image:
  repository: registry.example.net/tombola
  tag: v1
podMonitor:
  enabled: true
gateway:
  publicURL: https://live.example.net
  config:
    forwarded_for_from: [10.1.0.0/24]
  ingress:
    host: live.example.net
    tlsSecret: live-tls
  autoscaling:
    enabled: true
ingest:
  host: ingest.example.net
  autoscaling:
    enabled: true
worker:
  replicas: 4
  autoscaling:
    enabled: true
recorder:
  replicas: 2
  config:
    store: s3://recordings?region=eu-west-1
  env:
    - {name: TOMBOLA_RECORDER_ACCESS_KEY, valueFrom: {secretKeyRef: {name: tombola-s3, key: access-key}}}
    - {name: TOMBOLA_RECORDER_SECRET_KEY, valueFrom: {secretKeyRef: {name: tombola-s3, key: secret-key}}}
api:
  enabled: true
  behind: [10.1.0.0/24]
  ingress:
    host: api.example.net
    tlsSecret: api-tls
