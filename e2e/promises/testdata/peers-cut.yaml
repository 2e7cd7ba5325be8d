# One gateway loses the others, so it has nowhere to keep a second copy.
extends: base.yaml
faults:
  cut: {do: [cut], on: [gateway-1], from: [gateway-2, gateway-3], at_s: 1, for_s: 11}
targets:
  allowances.bought_elsewhere.share: {max: 0.15}
  allowances.fetch_retried.share: {max: 0.15}
  allowances.work_before_notice.share: {max: 0.1}
