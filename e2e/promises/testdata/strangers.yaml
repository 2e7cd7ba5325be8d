# Segments wait in the sockets of paused gateways that their publishers have never heard from.
extends: base.yaml
duration_s: 15
channels:
  main: {gateways: [1], leave_s: {min: 5, max: 9}}
faults:
  entry: {do: [pause], on: [gateway-1], at_s: 3, for_s: 11}
  second: {do: [pause], on: [gateway-2], at_s: 3, for_s: 8}
  third: {do: [pause], on: [gateway-3], at_s: 3, for_s: 8}
targets:
  allowances.charge_lost.cases: {max: 2}
  # At most the one segment that each channel had in flight.
  allowances.closed_after_fault.cases: {max: 16}
  allowances.gap_unopened.share: {max: 0.3}
  allowances.result_lost.share: {max: 0.1}
  allowances.bought_elsewhere.share: {max: 0.2}
  allowances.fetch_retried.share: {max: 0.1}
