# Accounts run dry while a gateway does not hear its workers, and the fund is empty. The workers then hand their results in,
# and some of those become arrears. Half of the accounts are funded again. Fits three cores.
warmup_s: 2
duration_s: 26
settle_s: 10
network:
  fund: 0
  rules: {round_ms: 250, book_rounds: 16, book_jobs: 20}
accounts:
  main: {count: 2, skew: 0, deposit_s: 9, reserve_s: 0}
  funded: {count: 2, skew: 0, deposit_s: 9, reserve_s: 0, top_ups: [{at_s: 22, deposit_s: 100}]}
channels:
  main: {count: 80}
  funded: {count: 80, accounts: funded}
operators: {count: 8}
workers:
  normal: {count: 24, slots: 24}
viewers: {count: 40}
faults:
  mute: {do: [cut], on: [all-worker], from: [gateway-2], direction: out, at_s: 3, for_s: 12}
targets:
  allowances.result_lost.share: {max: 0.05}
  allowances.void_not_filed.cases: {max: 0}
