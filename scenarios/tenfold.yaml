# Ten times the reference, for many hosts. Compare gateway_us_per_job with kestrel's on the same machines.
extends: kestrel.yaml
warmup_s: 60
settle_s: 0
network:
  gateways: 100
  # One for each ledger node but the money group's.
  playlist_groups: 4
  referees: 40
accounts:
  main: {count: 10000}
channels:
  main: {count: 60000}
operators: {count: 1500}
workers:
  normal: {count: 7040}
  slow: {count: 800}
  turncoats: {count: 160}
viewers: {count: 50000}
faults:
  freezes: {every_s: 0.1}
  deaths: {every_s: 0.5}
targets:
  wait_over_floor.p50: null
  wait_over_floor.p99: null
  wait_over_floor.p999: {max: 0.8}
  gateway_cores: null
