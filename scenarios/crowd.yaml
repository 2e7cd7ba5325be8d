# Viewers want several times what the gateways' CPU can serve. Broadcasts stay whole, and more can start. For 4 cores.
warmup_s: 8
duration_s: 50
settle_s: 0
scratch: /dev/shm
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 10}
channels:
  hot: {count: 1, bytes: 3000000}
  main: {count: 100}
  surge: {count: 50, arrive_s: {min: 20, max: 30}}
workers:
  normal: {count: 6, slots: 128}
viewers: {count: 50, crowd: 7000, crowd_from_s: 4}
cpus:
  gateways: {on: [all-gateway], cores: 1, shared: true}
targets:
  incomplete: {max: 0}
  pay_ratio: {max: 1.15}
  overload_of_viewers: {field: crowd.wanted_over_loaded, min: 3, from_s: 14}
