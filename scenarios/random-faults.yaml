# Faults of every kind, drawn from the seed. Only the audit matters. It fits two cores.
warmup_s: 5
duration_s: 60
network:
  gateways: 3
  rules: {round_ms: 500, book_rounds: 24, book_jobs: 100}
accounts:
  main: {count: 8}
channels:
  main: {count: 30}
  passing: {count: 10, life_s: {min: 6, max: 30}, away_s: {min: 3, max: 20}}
operators: {count: 6}
workers:
  normal: {count: 12}
  turncoats: {count: 2, strategy: wrong, from_s: {min: 0, max: 40}, new_keys: 2}
viewers: {count: 40, proof_share: 0.2, oldest_share: 0.3}
observer: {scatter: true}
faults:
  # One gateway is down at a time: two hold each segment.
  gateways:
    do: [kill, stop, pause, cut-off, wrong-clock]
    on: [gateway]
    at_s: 2
    for_s: {min: 1, max: 12}
    gap_s: {min: 4, max: 8}
  ledgers:
    do: [kill, stop, pause, cut-off, wipe, old-disk, wrong-clock]
    on: [ledger, money-leader]
    at_s: 1
    for_s: {min: 1, max: 8}
    gap_s: {min: 2, max: 6}
  blackouts: {do: [kill], on: [all-ledger], at_s: 45, for_s: {min: 0, max: 4}, gap_s: {min: 100, max: 200}}
  workers:
    do: [kill, stop, pause, cut-off, wipe, old-disk, wrong-clock]
    on: [worker, worker, worker, referee]
    for_s: {min: 1, max: 8}
    gap_s: {min: 1, max: 3}
targets:
  allowances.charge_lost.share: {max: 0.05}
