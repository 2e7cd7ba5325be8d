# Channels turn private and keys are revoked, while one gateway cannot hear of that from the money group, and another restarts.
extends: base.yaml
duration_s: 16
network: {playlist_groups: 3}
ledger: {spread_kb_s: 0}
viewers: {count: 8, private_channels: 12}
faults:
  cut: {do: [cut], on: [gateway-1], from: [money-leader], at_s: 2, for_s: 8}
  restart: {do: [stop], on: [gateway-2], at_s: 12, for_s: 1}
targets:
  allowances.charge_lost.cases: {max: 2}
  allowances.bought_elsewhere.share: {max: 0.08}
  allowances.fetch_retried.share: {max: 0.3}
