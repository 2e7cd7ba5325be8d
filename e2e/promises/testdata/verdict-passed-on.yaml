# The referee reaches only one gateway, which loses the ledger while the referee is hearing its disputes.
extends: base.yaml
duration_s: 20
workers:
  clumsy: {count: 4, strategy: garbage, from_s: 1, slots: 12, operators: 4}
faults:
  referee: {do: [cut], on: [all-referee], from: [all-ledger, gateway-2, gateway-3], at_s: 0, for_s: 19}
  gateway: {do: [cut], on: [gateway-1], from: [all-ledger], at_s: 3, for_s: 16}
targets:
  allowances.bought_elsewhere.share: {max: 0.05}
  allowances.charge_lost.cases: {max: 2}
  allowances.fetch_retried.share: {max: 0.25}
  allowances.work_before_notice.share: {max: 0.05}
