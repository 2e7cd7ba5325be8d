extends: small.yaml
duration_s: 18
faults:
  blackout: {do: [kill], on: [all-ledger], at_s: 1, for_s: 8}
targets:
  incomplete: null
  after: {field: incomplete, max: 0, from_s: 14}
