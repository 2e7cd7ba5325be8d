# One gateway keeps its publishers and its workers, and loses a healthy ledger.
extends: base.yaml
faults:
  cut: {do: [cut], on: [gateway-1], from: [all-ledger], at_s: 2, for_s: 9}
targets:
  allowances.charge_lost.cases: {max: 2}
  allowances.bought_elsewhere.share: {max: 0.05}
  allowances.fetch_retried.share: {max: 0.15}
  allowances.work_before_notice.share: {max: 0.05}
