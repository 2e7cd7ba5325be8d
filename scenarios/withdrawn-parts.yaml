# Honest workers are so far away that their checks outlast any hold. Only a look back can then convict a cheat that watches,
# and gateways and recordings must withdraw what it finds wrong. The run ends before gateways fall back to whole segments.
warmup_s: 2
duration_s: 25
network:
  gateways: 3
  recorders: 2
  rules: {round_ms: 500, book_rounds: 30, probation_jobs: 0}
settings: {low_latency_share: 1}
accounts:
  main: {count: 4}
channels:
  main: {count: 60}
operators: {count: 8}
workers:
  "*": {slots: 24}
  far: {count: 16, round_trip_ms: 700}
  watching: {count: 6, strategy: watch, new_keys: 20, operators: 6}
viewers: {fetch_all: true, oldest_share: 1}
gateway: {window: 12s}
targets:
  cheats.honest_convicted: {max: 0}
