# Sixty channels of 6 Mbit/s with each rendition fetched, for 8 cores. The files that extend it bring several troubles at once.
extends: base.yaml
network: {gateways: 4, referee_slots: 16}
gateway: {memory_mb: 3072}
accounts:
  main: {count: 12}
channels:
  main: {count: 60, bytes: {median: 1500000, sigma: 0.25}, cost: {median: 1, sigma: 0.3}}
operators: {count: 8}
workers:
  normal: {count: 14, slots: {min: 4, max: 8}, speed: {median: 1, sigma: 0.2}}
viewers: {count: 60, skew: 0.6, fetch_all: true}
targets:
  incomplete: {max: 0}
  pay_ratio: {max: 1.15}
