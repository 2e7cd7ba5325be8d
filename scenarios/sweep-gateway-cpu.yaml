# Two gateways that share one core, and more workers than they can use. For 4 cores.
# A collapse can take half a minute to begin, so shorter points would miss it.
warmup_s: 10
duration_s: 50
settle_s: 0
scratch: /dev/shm
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 100}
channels:
  main: {count: 800}
workers:
  normal: {count: 20, slots: 128}
viewers: {count: 1000}
cpus:
  gateways: {on: [all-gateway], cores: 1, shared: true}
sweep: {key: channels.main.count, from: 600, to: 3000}
