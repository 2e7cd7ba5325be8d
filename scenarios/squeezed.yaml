# No node fails, but for 10 s the machine has two thirds of the CPU that the channels on air need.
extends: base.yaml
warmup_s: 16
duration_s: 26
window_s: 1
squeeze: {cores: 4, at_s: 2, for_s: 10}
targets:
  pay_ratio: {max: 1.15}
  after: {field: incomplete, max: 0, from_s: 22}
