# The gateway with most channels dies, and returns empty.
extends: calm.yaml
channels:
  main: {gateways: [1, 1, 2]}
faults:
  lost: {do: [wipe], on: [gateway-1], at_s: 7, for_s: 5}
