# A fortieth of the shocks' base. Its targets are outcomes, and never waits.
extends: ../../../scenarios/base.yaml
warmup_s: 4
duration_s: 12
network:
  playlist_groups: 1
  rules: {round_ms: 500}
accounts:
  main: {count: 5}
channels:
  main: {count: 30}
operators: {count: 6, skew: 0}
workers:
  normal: {count: 6}
viewers: {count: 10}
targets:
  incomplete: {max: 0}
