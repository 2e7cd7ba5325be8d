extends: ../e2e/promises/testdata/base.yaml
duration_s: 22
network: {gateways: 2}
channels: {main: {gateways: [1]}}
faults:
  nap: {do: [pause], on: [gateway-2], at_s: 2, for_s: 6}
  death: {do: [kill], on: [gateway-1], at_s: 8, for_s: 1}
