# What recorders take for sixty channels whose renditions add up to 6 Mbit/s. It writes 2.5 GB.
extends: real-size-base.yaml
warmup_s: 15
duration_s: 40
network: {gateways: 2, recorders: 2}
gateway: {memory_mb: 6144}
channels:
  main: {bytes: {median: 1650000, sigma: 0.25}}
workers:
  normal: {count: 20}
viewers: {count: 0}
