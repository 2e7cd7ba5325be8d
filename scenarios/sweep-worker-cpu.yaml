# A small simulated fleet: 16 workers of 6 slots carry 213 channels. For 2 cores.
warmup_s: 6
duration_s: 14
settle_s: 0
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 10}
channels:
  main: {count: 160}
workers:
  normal: {count: 16}
sweep: {key: channels.main.count, from: 160, to: 640}
