# Channels are shown in parts, while workers, a gateway and each ledger node in turn die in mid-segment.
extends: base.yaml
duration_s: 24
network:
  rules: {probation_jobs: 0}
settings: {low_latency_share: 1, check_percent: 20}
faults:
  workers: {do: [kill, pause], on: [worker], at_s: 1, every_s: 3, for_s: 1}
  gateway: {do: [kill], on: [gateway-1], at_s: 3, for_s: 5}
  ledgers: {do: [kill], on: [all-ledger], at_s: 10, in_turn_s: 4, for_s: 1}
targets:
  incomplete: {max: 0}
  low_latency.viewer_hours: {min: 0.1}
  allowances.charge_lost.cases: {max: 2}
  allowances.check_interrupted.share: {max: 0.1}
  allowances.result_lost.share: {max: 0.05}
  allowances.result_late.share: {max: 0.04}
  allowances.bought_elsewhere.share: {max: 0.05}
  allowances.fetch_gateway_down.share: {max: 0.2}
