# Two gateways with one core each, and more workers than they can use. For 10 cores.
warmup_s: 6
duration_s: 14
settle_s: 0
scratch: /dev/shm
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 100}
channels:
  main: {count: 3000}
workers:
  normal: {count: 40, slots: 128}
viewers: {count: 2000}
cpus:
  gateways: {on: [all-gateway], cores: 1}
sweep: {key: channels.main.count, from: 3000, to: 8000}
