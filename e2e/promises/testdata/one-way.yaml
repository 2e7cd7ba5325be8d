# A gateway hears its workers, who do not hear it. Later they hear another, which does not hear them.
extends: base.yaml
duration_s: 14
channels:
  main: {count: 32}
workers:
  normal: {slots: 24}
faults:
  deaf: {do: [cut], on: [all-worker], from: [gateway-1], direction: in, at_s: 1, for_s: 5}
  mute: {do: [cut], on: [all-worker], from: [gateway-2], direction: out, at_s: 8, for_s: 5}
targets:
  allowances.result_lost.share: {max: 0.05}
  allowances.void_not_filed.cases: {max: 0}
  allowances.charge_unknown.cases: {max: 24}
