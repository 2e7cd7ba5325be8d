# The ledger's work must not grow with the gateways. The targets are counts, which a busy machine does not raise.
# The referee files the first two cheats. It is then cut off from the ledger, so gateways must file the others.
extends: small.yaml
duration_s: 16
settle_s: 0
network:
  gateways: 16
  ledgers: 3
  referees: 1
  rules: {gateways_per_worker: 8, probation_jobs: 1000000}   # Every job is checked, so a cheat is caught at once.
workers:
  early: {count: 2, strategy: wrong, from_s: 0}
  late: {count: 2, strategy: wrong, from_s: 8}
faults:
  referee: {do: [cut], on: [all-referee], from: [all-ledger], at_s: 6, for_s: 10}
targets:
  incomplete: null
  cheats.caught: {min: 4}
  ledger.convict_calls_per_cheat: {min: 1, max: 10}
  ledger.lists_per_s: {max: 40}   # Four a second from the referee to each node, and between any two nodes, make 36.
  ledger.calls_per_gateway_s: {max: 16}
