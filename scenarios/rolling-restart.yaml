# Every gateway is stopped and started in turn, as for an upgrade. No viewer should be able to tell.
extends: real-size-base.yaml
duration_s: 40
network: {gateways: 6}
faults:
  restart: {do: [stop], on: [all-gateway], at_s: 2, for_s: 0, in_turn_s: 4}
targets:
  players.stalls: {max: 0}
