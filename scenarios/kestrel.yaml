# The reference: Kestrel Live's whole load, with workers that are slow, freeze, die and cheat.
warmup_s: 30
duration_s: 120
# In life each worker has a disk of its own. Here 800 would sync their tickets to the ledger's.
scratch: /dev/shm
network:
  gateways: 10
  ledgers: 5
  playlist_groups: 4
  referees: 4
  referee_slots: 64
  # Books are drawn within a minute, so that the run can wait for them and audit all pay.
  rules: {round_ms: 2000, book_rounds: 30, gateways_per_worker: 2}
service: {slow_share: 0.001}
accounts:
  main: {count: 1000, skew: 1.1}
channels:
  main: {count: 6000}
operators: {count: 150, skew: 1}
workers:
  normal: {count: 704}
  slow: {count: 80, speed: 0.5}
  turncoats: {count: 16, strategy: wrong, from_s: 30}
viewers: {count: 5000, skew: 1.2}
faults:
  freezes: {do: [pause], on: [worker], every_s: 1, for_s: 5}
  deaths: {do: [kill], on: [worker], at_s: 0.5, every_s: 5, for_s: 20}
targets:
  wait_over_floor.p50: {max: 0.2}
  wait_over_floor.p99: {max: 0.35}
  wait_over_floor.p999: {max: 0.6}
  incomplete: {max: 0}
  work_ratio: {max: 1.10}
  pay_ratio: {max: 1.08}
  source_copies: {max: 1.35}
  declined_ratio: {max: 0.02}
  gateway_cores: {max: 9.75}
  gateway_peak_rss_mb: {max: 1200}
  stall_hold_ms.max: {max: 300}
  excused.P2: {max: 0}
  excused.P4: {max: 0}
  excused.P5: {max: 0}
  excused.P7: {max: 0}
  excused.P9: {max: 0}
  allowances.check_late.share: {max: 0.02}
  allowances.check_elsewhere.cases: {max: 0}
  allowances.check_interrupted.share: {max: 0.005}
  allowances.result_lost.share: {max: 0.002}
  allowances.result_late.share: {max: 0.001}
  allowances.bought_as_check.share: {max: 0.002}
  allowances.bought_after_loss.share: {max: 0.001}
  allowances.bought_elsewhere.share: {max: 0}
  allowances.void_not_filed.cases: {max: 0}
  allowances.check_by_convict.share: {max: 0.005}
  allowances.part_check_interrupted.share: {max: 0.005}
  allowances.withdrawal_held_up.cases: {max: 0}
  allowances.voids_awaited.cases: {max: 0}
  allowances.bought_for_two_sources.cases: {max: 0}
  allowances.closed_suspended.cases: {max: 0}
  allowances.charge_surplus.share: {max: 0.01}
  allowances.charge_unknown.share: {max: 0.01}
  allowances.work_in_transit.share: {max: 0.001}
