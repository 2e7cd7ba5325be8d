# Real segment sizes: 1.5 MB in and 1.4 MB out, with each rendition fetched once.
warmup_s: 50 # Long enough for the gateways' memory to fill.
duration_s: 60
cpu_floor: true
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
gateway: {memory_mb: 16384}
accounts:
  main: {count: 20}
channels:
  main: {count: 200, bytes: 1500000}
workers:
  normal: {count: 32}
viewers: {fetch_all: true, oldest_share: 0}
targets:
  incomplete: {max: 0}
  gateway_cpu_over_floor: {max: 1.15}
