extends: ../e2e/promises/testdata/gateway-dies.yaml
faults:
  follower: {do: [pause], on: [ledger-3], at_s: 3, for_s: 0.05, every_s: 3}
