# The money group comes and goes while other nodes fail. Segments may be lost, and no promise may.
extends: random-faults.yaml
settle_s: 100
network:
  rules: {round_ms: 2000, book_rounds: 30}
workers:
  liar: {count: 1, strategy: wrong, from_s: {min: 5, max: 40}}
faults:
  money: {do: [mute-group], on: [all-ledger], raft_group: 0, at_s: 3, for_s: {min: 1, max: 20}, gap_s: {min: 1, max: 10}}
  ledgers: {do: [cut], on: [ledger], from: [all-ledger, all-gateway]}
  gateways: {do: [cut-off]}
targets:
  incomplete: {max: 120}
