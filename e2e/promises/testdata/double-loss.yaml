# Twice, a gateway dies as every worker loses its disk, so that neither still has the tickets between them.
extends: base.yaml
settle_s: 15
network: {rules: {book_jobs: 8}}
faults:
  first: {do: [kill], on: [gateway-1], at_s: 4, for_s: 1}
  second: {do: [kill], on: [gateway-2], at_s: 10, for_s: 1}
  disks: {do: [wipe], on: [all-worker], at_s: 4, for_s: 0, every_s: 6}
targets:
  allowances.charge_unknown.cases: {max: 30}
  allowances.charge_lost.cases: {max: 2}
  allowances.result_lost.share: {max: 0.05}
  allowances.bought_elsewhere.share: {max: 0.1}
  allowances.fetch_gateway_down.share: {max: 0.1}
