# A gateway dies with a segment of each of its channels in flight, beside senders that stop, fall behind and sign other bytes.
extends: base.yaml
duration_s: 16
channels:
  stopping: {count: 3, stop_share: 0.3, missign_share: 0.3}
  stalling: {count: 3, stall_at_s: {min: 0, max: 4}, stall_for_s: {min: 1.2, max: 2.5}, stall_every_s: 5}
faults:
  death: {do: [kill], on: [gateway-1], at_s: 5, for_s: 10}
targets:
  allowances.charge_lost.cases: {max: 2}
  mishaps.stopped: {min: 1}
  mishaps.missigned: {min: 1}
  allowances.result_lost.share: {max: 0.02}
  allowances.bought_elsewhere.share: {max: 0.05}
  allowances.fetch_gateway_down.share: {max: 0.2}
