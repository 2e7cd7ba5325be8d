# As money-outage, but the cell has nodes of its own, and every node of the money group is killed.
extends: money-outage.yaml
network: {cells: 1}
faults:
  ledger: {do: [kill]}
