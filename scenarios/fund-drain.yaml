# A cheat owns an account and the only workers within its rate cap. They hand in a third of its segments just too late,
# and are paid for those gaps. Its senders also stall, stop and vanish. It must get nothing from the network's fund.
extends: smoke.yaml
warmup_s: 12
network:
  referee_slots: 512
  rules: {round_ms: 500, book_rounds: 24, book_jobs: 8, probation_jobs: 0}
accounts:
  main: {count: 4}
  rogue: {rate_cap: 50}
channels:
  main: {count: 20}
  late: {count: 3, accounts: rogue, cost: 100}   # Too hard for a referee to step in.
  stalling: {count: 1, accounts: rogue, stall_at_s: 2, stall_for_s: {min: 3, max: 6}, stall_every_s: 10}
  stopping: {count: 1, accounts: rogue, stop_share: 0.3, missign_share: 0.3}
  vanishing: {count: 1, accounts: rogue, vanish: true, life_s: 7, away_s: 1}
workers:
  normal: {count: 8}
  rogue: {count: 16, operators: 4, rate: 50, speed: 100, strategy: drain, owns: rogue}
viewers: {count: 20}
targets:
  incomplete: null
  excused.P2: null
  excused.P3: null
  allowances.unsampled.cases: {max: 0}
  allowances.check_late.cases: {max: 0}
  allowances.check_elsewhere.cases: {max: 0}
  allowances.check_interrupted.share: {max: 0.25}   # The cheat's held jobs are taken from it, with their checks.
  allowances.result_late.share: null
  allowances.bought_as_check.share: null
  allowances.bought_after_loss.share: null
  refunds.accounts.rogue.from_fund: {max: 0}
  refunds.accounts.rogue.unapproved: {min: 1}   # Or it has not tried.
