# One gateway keeps its publishers and its workers, and loses a healthy ledger.
extends: base.yaml
faults:
  cut: {do: [cut], on: [gateway-1], from: [all-ledger], at_s: 2, for_s: 9}
targets:
  # The gateway's six channels each have one segment in flight, with four renditions and their checks.
  allowances.bought_elsewhere.share: null
  allowances.bought_elsewhere.cases: {max: 48}
  allowances.fetch_retried.share: {max: 0.15}
  allowances.work_before_notice.share: {max: 0.05}
