extends: ../e2e/promises/testdata/base.yaml
duration_s: 40
network: {gateways: 2}
channels: {main: {gateways: [1]}}
faults:
  nap: {do: [kill], on: [gateway-2], at_s: 2, for_s: 24}
  death: {do: [kill], on: [gateway-1], at_s: 30.5, for_s: 1}
