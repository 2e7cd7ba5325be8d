# Every gateway and every worker is stopped and started in turn, as for an upgrade. No viewer should be able to tell.
extends: real-size-base.yaml
duration_s: 36
network: {gateways: 9}
faults:
  gateways: {do: [stop], on: [all-gateway], at_s: 2, for_s: 0, in_turn_s: 2}
  workers: {do: [stop], on: [all-worker], at_s: 2, for_s: 0, in_turn_s: 2}
targets:
  players.stalls: {max: 0}
