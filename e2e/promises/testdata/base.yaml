# The smallest network on which every promise means something.
warmup_s: 2
duration_s: 12
settle_s: 10
network:
  gateways: 3
  playlist_groups: 1
  rules: {round_ms: 250, book_rounds: 16, book_jobs: 20}
accounts:
  main: {count: 2}
channels:
  main: {count: 16}
operators: {count: 4}
workers:
  normal: {count: 5, slots: 12}
viewers: {count: 24, skew: 0, proof_share: 0.3, oldest_share: 1}
targets:
  excused.P4: {max: 0}
  excused.P5: {max: 0}
  excused.P7: {max: 0}
  allowances.gap_unopened.share: {max: 0}
  allowances.check_late.cases: {max: 2}
  allowances.check_elsewhere.cases: {max: 0}
  allowances.check_interrupted.share: {max: 0.05}
  allowances.result_lost.share: {max: 0}
  allowances.result_late.share: {max: 0.01}
  allowances.win_pending.cases: {max: 0}
  allowances.fetch_holders_died.cases: {max: 0}
  allowances.fetch_retried.share: {max: 0.01}
  allowances.bought_as_check.share: {max: 0.03}
  allowances.bought_after_loss.share: {max: 0.02}
  allowances.bought_elsewhere.share: {max: 0.01}
  allowances.closed_after_fault.cases: {max: 0}
  allowances.lost_in_flight.cases: {max: 0}
  allowances.lost_other_fault.cases: {max: 0}
  allowances.charge_lost.cases: {max: 0}
  allowances.check_by_convict.cases: {max: 8}
  allowances.part_check_interrupted.share: {max: 0.1}
  allowances.withdrawal_held_up.cases: {max: 0}
  allowances.voids_awaited.cases: {max: 20}
  allowances.charge_surplus.cases: {max: 6}
  allowances.charge_unknown.cases: {max: 12}
