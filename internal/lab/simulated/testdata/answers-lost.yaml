# A gateway stops hearing the ledger, which still takes its listings of some cheats' outputs. It accuses those cheats a moment later.
# The referee is away meanwhile, or they would be convicts at once.
extends: calm.yaml
duration_s: 16
settle_s: 0
network: {playlist_groups: 1}
settings: {check_percent: 10}
channels:
  main: {count: 12, gateways: [1], phase: 0.05}
  later: {count: 12, gateways: [1], phase: {min: 0.1, max: 0.15}}
operators: {count: 12, skew: 0}
workers:
  normal: {count: 6, slots: 12}
  turncoats: {count: 3, slots: 24, strategy: wrong, from_s: 2.1}
faults:
  answers: {do: [cut], on: [gateway-1], from: [all-ledger], direction: in, at_s: 4.1, for_s: 7}
  referee: {do: [cut], on: [all-referee], from: [all-gateway], at_s: 4, for_s: 7}
targets:
  incomplete: null
