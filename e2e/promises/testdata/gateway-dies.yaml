extends: base.yaml
duration_s: 16
faults:
  death: {do: [kill], on: [gateway-1], at_s: 5, for_s: 10}
targets:
  allowances.result_lost.share: {max: 0.02}
  allowances.bought_elsewhere.share: {max: 0.05}
  allowances.fetch_gateway_down.share: {max: 0.4}
