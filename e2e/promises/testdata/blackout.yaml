extends: base.yaml
faults:
  blackout: {do: [kill], on: [all-ledger], at_s: 8, for_s: 0}
targets:
  allowances.bought_elsewhere.share: {max: 0.2}
  allowances.fetch_retried.share: {max: 0.05}
