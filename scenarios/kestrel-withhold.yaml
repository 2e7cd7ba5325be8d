# The reference, but its 16 cheats keep up with each job and then withhold the result.
extends: kestrel.yaml
workers:
  turncoats: {strategy: idle}
targets:
  wait_over_floor.p50: null
  wait_over_floor.p99: null
  wait_over_floor.p999: {max: 2}
  cheats.withholders_pay_share: {below: 0.01}
