# Real sizes through gateways with 2 Gbit/s each way, with each rendition fetched once. For 10 cores, and root.
warmup_s: 6
duration_s: 14
settle_s: 0
network:
  gateways: 2
  mtu: 9000
  rules: {round_ms: 1000, book_rounds: 30}
gateway: {memory_mb: 8192}
accounts:
  main: {count: 10}
channels:
  main: {count: 130, bytes: 1500000}
workers:
  normal: {count: 48}
viewers: {fetch_all: true, oldest_share: 0}
links:
  gateways: {on: [all-gateway], up_mbit_s: 2000, down_mbit_s: 2000, round_trip_ms: 2}
sweep: {key: channels.main.count, from: 130, to: 300, step: 1.2}
