# Every ledger node is down for 10 s. What falls due meanwhile is lost, and nothing after that.
extends: calm.yaml
duration_s: 36
faults:
  down: {do: [kill], on: [all-ledger], at_s: 5, for_s: 10}
targets:
  incomplete: {min: 1, max: 24}
  after: {field: incomplete, max: 0, from_s: 20}
