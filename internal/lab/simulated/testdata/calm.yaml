# A small network in which nothing goes wrong. The other files add faults to it.
warmup_s: 4
duration_s: 20
network:
  gateways: 3
  rules: {round_ms: 1000, book_rounds: 20}
accounts:
  main: {count: 2}
channels:
  main: {count: 4}
operators: {count: 4}
workers:
  normal: {count: 4}
viewers: {count: 3}
targets:
  incomplete: {max: 0}
