# A fleet that is 60% full is offered three times its capacity for 10 s. Later, every gateway is paused for 3 s. For 3 cores.
warmup_s: 16
duration_s: 50
settle_s: 0
window_s: 2
network:
  gateways: 3
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 20}
channels:
  main: {count: 240}
  burst: {count: 960, arrive_s: {min: 5, max: 6}, leave_s: 15}
workers:
  normal: {count: 30}
viewers: {count: 100}
faults:
  pause: {do: [pause], on: [all-gateway], at_s: 30, for_s: 3}
targets:
  whole_channels_share: {min: 0.99, channels: main}
  after_burst: {field: wait_over_floor.p99, max: 0.5, from_s: 20, until_s: 28}
  after_pause: {field: wait_over_floor.p99, max: 0.5, from_s: 38}
  pay_ratio: {max: 1.15}
  source_copies: {max: 1.35}
