# One gateway loses a ledger node that leads some playlist groups, and keeps the others.
# Jobs are slow enough to be running when it notices.
extends: base.yaml
network: {playlist_groups: 3}
ledger: {spread_kb_s: 0}
service: {ms: [1000, 900, 800, 800]}
workers:
  normal: {slots: 24}
faults:
  cut: {do: [cut], on: [gateway-1], from: [ledger-2], at_s: 2, for_s: 9}
  # Then all do, so that publishers have nowhere better to go.
  all: {do: [cut], on: [all-gateway], from: [ledger-2], at_s: 7, for_s: 4}
targets:
  allowances.charge_lost.cases: {max: 2}
  allowances.bought_elsewhere.share: {max: 0.08}
  allowances.fetch_retried.share: {max: 0.075}
