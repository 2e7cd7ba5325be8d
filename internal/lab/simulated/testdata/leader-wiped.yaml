# The ledger's leader dies, and returns empty.
extends: calm.yaml
faults:
  lost: {do: [wipe], on: [money-leader], at_s: 5, for_s: 3}
