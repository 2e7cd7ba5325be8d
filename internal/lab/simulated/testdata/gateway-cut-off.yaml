# The gateway with most channels reaches nobody for 8 s.
extends: calm.yaml
channels:
  main: {gateways: [1, 1, 2]}
faults:
  cut: {do: [cut-off], on: [gateway-1], at_s: 5, for_s: 8}
