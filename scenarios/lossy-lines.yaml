# Real sizes, with every worker 80 ms away on a line that loses 1% of its packets, under Linux's default congestion control.
# One connection then carries about 2 Mbit/s, and a source needs 6.
extends: base.yaml
network: {gateways: 2, referee_slots: 8, congestion: cubic}
accounts:
  main: {count: 4}
channels:
  main: {count: 12, bytes: 1500000}
operators: {count: 6}
workers:
  normal: {count: 8}
links:
  workers: {on: [all-worker], round_trip_ms: 80, loss_percent: 1}
viewers: {count: 20, skew: 0}
targets:
  incomplete: {max: 4}   # Of 420.
  pay_ratio: {max: 1.15}
