# A small, healthy network that fits two cores.
warmup_s: 6
duration_s: 30
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 20}
accounts:
  main: {count: 10}
channels:
  main: {count: 100}
operators: {count: 6}
workers:
  normal: {count: 16}
viewers: {count: 50}
targets:
  incomplete: {max: 0}
  excused.P2: {max: 0}
  excused.P4: {max: 0}
  excused.P5: {max: 0}
  excused.P7: {max: 0}
  excused.P9: {max: 0}
  excused.P3: {max: 0}
  allowances.result_lost.cases: {max: 0}
  allowances.result_late.share: {max: 0.001}
  allowances.win_pending.cases: {max: 0}
  allowances.bought_as_check.share: {max: 0.005}
  allowances.bought_after_loss.share: {max: 0.001}
  allowances.bought_elsewhere.cases: {max: 0}
  allowances.closed_after_fault.cases: {max: 0}
  allowances.work_in_transit.cases: {max: 0}
  allowances.charge_lost.cases: {max: 0}
