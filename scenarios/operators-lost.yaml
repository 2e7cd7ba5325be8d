# The four largest operators, with 46% of the workers, are lost for 20 s while the fleet is three quarters full. For 4 cores.
warmup_s: 20
duration_s: 45
settle_s: 0
scratch: /dev/shm
network:
  gateways: 4
  referees: 2
  rules: {round_ms: 1000, book_rounds: 30, gateways_per_worker: 2}
accounts:
  main: {count: 100}
channels:
  main: {count: 1000}
operators: {count: 50, skew: 1}
workers:
  normal: {count: 100}
viewers: {count: 300}
faults:
  first: {do: [pause], on: [operator-1], at_s: 10, for_s: 20}
  second: {do: [pause], on: [operator-2], at_s: 10, for_s: 20}
  third: {do: [pause], on: [operator-3], at_s: 10, for_s: 20}
  fourth: {do: [pause], on: [operator-4], at_s: 10, for_s: 20}
targets:
  lost: {max: 0}
  refused: {max: 0}
  whole_before: {field: incomplete, max: 0, until_s: 8}
  whole_after: {field: incomplete, max: 0, from_s: 35}
  wait_after: {field: wait_over_floor.p99, max: 0.5, from_s: 35}
  pay_ratio: {max: 1.15}
  source_copies: {max: 1.35}
