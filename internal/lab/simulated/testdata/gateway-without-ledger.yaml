# A gateway reaches all but the ledger.
extends: calm.yaml
channels:
  main: {gateways: [1, 1, 2]}
faults:
  cut: {do: [cut], on: [gateway-1], from: [all-ledger], at_s: 5, for_s: 10}
