# Every gateway is stopped and started in turn, as for an upgrade. Each worker serves two of the nine, so channels must not pile up on any.
extends: base.yaml
warmup_s: 14
duration_s: 44
network:
  gateways: 9
  rules: {gateways_per_worker: 2}
accounts:
  main: {count: 60}
channels:
  main: {count: 360}
workers:
  normal: {count: 48}
viewers: {count: 200}
faults:
  restart: {do: [stop], on: [all-gateway], at_s: 2, for_s: 0, in_turn_s: 4}
targets:
  incomplete: {max: 0}
  players.stalls: {max: 0}
