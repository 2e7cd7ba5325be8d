# Every job is checked, and workers die and freeze with one of its two copies.
extends: base.yaml
duration_s: 8
settings: {check_percent: 100}
operators: {count: 8, skew: 0}
workers:
  normal: {count: 8}
faults:
  deaths: {do: [kill], on: [worker], at_s: 1, every_s: 2, for_s: 1}
  freezes: {do: [pause], on: [worker], at_s: 2, every_s: 2, for_s: 1}
targets:
  allowances.check_interrupted.share: {max: 0.1}
  allowances.result_lost.share: {max: 0.05}
  allowances.result_late.share: {max: 0.04}
