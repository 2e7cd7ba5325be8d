# Real sizes through gateways with 500 Mbit/s each way, with each rendition fetched once. Needs root.
warmup_s: 6
duration_s: 14
settle_s: 0
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
gateway: {memory_mb: 4096}
accounts:
  main: {count: 10}
channels:
  main: {count: 30, bytes: 1500000}
workers:
  normal: {count: 24}
viewers: {fetch_all: true, oldest_share: 0}
links:
  gateways: {on: [all-gateway], up_mbit_s: 500, down_mbit_s: 500, round_trip_ms: 2}
sweep: {key: channels.main.count, from: 30, to: 120}
