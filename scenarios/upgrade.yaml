# Every node is upgraded in turn; then back; then again, and the upgrade is finalized.
# It needs --next. `go test ./e2e/lab -v -run UpgradeOnAir -upgrade upgrade` runs it with a made-up next release.
extends: base.yaml
duration_s: 100
faults:
  ledgers_up: {do: [upgrade], on: [all-ledger], at_s: 1, for_s: 0, in_turn_s: 4}
  gateways_up: {do: [upgrade], on: [all-gateway], at_s: 19, for_s: 0, in_turn_s: 4}
  referees_up: {do: [upgrade], on: [all-referee], at_s: 21, for_s: 0, in_turn_s: 4}
  workers_up: {do: [upgrade], on: [workers.normal], at_s: 1, for_s: 0, in_turn_s: 0.18}
  ledgers_back: {do: [downgrade], on: [all-ledger], at_s: 31, for_s: 0, in_turn_s: 4}
  gateways_back: {do: [downgrade], on: [all-gateway], at_s: 49, for_s: 0, in_turn_s: 4}
  referees_back: {do: [downgrade], on: [all-referee], at_s: 51, for_s: 0, in_turn_s: 4}
  workers_back: {do: [downgrade], on: [workers.normal], at_s: 31, for_s: 0, in_turn_s: 0.18}
  ledgers_again: {do: [upgrade], on: [all-ledger], at_s: 61, for_s: 0, in_turn_s: 4}
  gateways_again: {do: [upgrade], on: [all-gateway], at_s: 79, for_s: 0, in_turn_s: 4}
  referees_again: {do: [upgrade], on: [all-referee], at_s: 81, for_s: 0, in_turn_s: 4}
  workers_again: {do: [upgrade], on: [workers.normal], at_s: 61, for_s: 0, in_turn_s: 0.18}
  finalize: {do: [finalize], on: [money-leader], at_s: 90, for_s: 0}
targets:
  incomplete: {max: 0}
  players.stalls: {max: 0}
