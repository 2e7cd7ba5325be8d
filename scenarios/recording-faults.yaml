# Every channel is recorded, while recorders, gateways, the ledger's leader and the store fail. It fits four cores, and needs minio.
warmup_s: 5
duration_s: 240
settle_s: 20
network:
  recorders: 3
  store: s3
  rules: {round_ms: 500, book_rounds: 24, book_jobs: 100}
accounts:
  main: {count: 8}
channels:
  main: {count: 60}
  passing: {count: 20, life_s: {min: 6, max: 40}, away_s: {min: 3, max: 90}}
operators: {count: 6}
workers:
  normal: {count: 20}
viewers: {count: 40, proof_share: 0.2}
faults:
  outage: {do: [kill], on: [store], at_s: 10, for_s: 80}
  slow: {do: [slow], on: [store], at_s: 100, for_s: 50}
  errors: {do: [errors], on: [store], at_s: 170, for_s: 50}
  # One machine may lose its disk in an outage of the store.
  disk: {do: [wipe], on: [recorder], at_s: 60, for_s: {min: 1, max: 20}}
  recorders: {do: [kill, stop, pause], on: [recorder], at_s: 88, for_s: {min: 1, max: 40}, gap_s: {min: 5, max: 10}}
  gateways: {do: [kill, stop, pause], on: [gateway], at_s: 2, for_s: {min: 1, max: 12}, gap_s: {min: 6, max: 12}}
  leaders: {do: [kill, pause], on: [money-leader, ledger], at_s: 1, for_s: {min: 1, max: 8}, gap_s: {min: 4, max: 10}}
targets:
  allowances.charge_lost.share: {max: 0.05}
