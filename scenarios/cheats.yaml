# A tenth of the workers cheat, in every way that the lab knows.
warmup_s: 10
# Colluders and guessers get a chance every 6 to 8 s, and 1 in 18 is caught. A shorter run often ends before that.
duration_s: 600
network:
  gateways: 4
  referees: 2
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 100}
channels:
  main: {count: 2000}
operators: {count: 60}
workers:
  normal: {count: 360}
  always: {count: 3, strategy: wrong}
  after-trust: {count: 3, strategy: wrong, after_jobs: 100}
  rarely: {count: 3, strategy: wrong, after_jobs: 100, share: 0.1}
  garbage: {count: 2, strategy: garbage, after_jobs: 40}
  instant: {count: 2, strategy: instant, after_jobs: 100}
  replay: {count: 2, strategy: replay, after_jobs: 40}
  idle: {count: 2, strategy: idle, after_jobs: 40}
  framing: {count: 3, strategy: second-copy, after_jobs: 40, operators: 3}
  colluding: {count: 10, strategy: collude, operators: 10}
  boasting: {count: 2, strategy: boast, operators: 2, rate: 90}
  squatting: {count: 4, strategy: squat}
  guessing: {count: 4, strategy: guess, after_jobs: 100, operators: 4}
  new-keys: {count: 2, strategy: wrong, after_jobs: 40, new_keys: 3, operators: 1}
  oversized: {count: 2, strategy: oversized, after_jobs: 40}
  endless: {count: 2, strategy: endless, after_jobs: 40}
  bluffing: {count: 2, strategy: bluff, after_jobs: 40}
  probing: {count: 3, strategy: probe, after_jobs: 100, operators: 3}
  timing: {count: 3, strategy: timing, after_jobs: 100, operators: 3}
viewers: {count: 500}
targets:
  cheats.honest_convicted: {max: 0}
  cheats.max_ban_ms: {max: 1000}
  cheats.malformed_published: {max: 0}
  cheats.strategies.always.bad_published: {max: 0}
  cheats.bad_per_cheat: {max: 35}
  cheats.signers_net_gain: {below: 0}
  cheats.withholders_pay_share: {below: 0.01}
  excused.P2: {max: 0}
  excused.P4: {max: 0}
  excused.P5: {max: 0}
  excused.P7: {max: 0}
  excused.P9: {max: 0}
  allowances.check_late.share: {max: 0.02}
  allowances.check_elsewhere.cases: {max: 0}
  allowances.check_interrupted.share: {max: 0.01}
  allowances.result_lost.cases: {max: 0}
  allowances.result_late.share: {max: 0.001}
  allowances.bought_as_check.share: {max: 0.002}
  allowances.bought_after_loss.share: {max: 0.001}
  allowances.bought_elsewhere.cases: {max: 0}
  allowances.void_not_filed.cases: {max: 0}
  allowances.check_by_convict.share: {max: 0.01}
  allowances.part_check_interrupted.share: {max: 0.01}
  allowances.withdrawal_held_up.cases: {max: 0}
  allowances.voids_awaited.cases: {max: 0}
  allowances.bought_for_two_sources.cases: {max: 0}
  allowances.closed_suspended.cases: {max: 0}
  allowances.charge_surplus.share: {max: 0.01}
  allowances.charge_unknown.share: {max: 0.01}
