extends: small.yaml
channels:
  main: {gateways: [1, 1, 2, 3]}
faults:
  lost: {do: [wipe], on: [gateway-1], at_s: 2, for_s: 2}
