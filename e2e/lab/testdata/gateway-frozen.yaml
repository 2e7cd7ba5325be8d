extends: small.yaml
channels:
  main: {gateways: [1, 1, 2, 3]}
faults:
  frozen: {do: [pause], on: [gateway-1], at_s: 1, for_s: 8}
