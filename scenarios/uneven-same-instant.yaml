# All channels finish their segments at one instant. That is five jobs for each slot, so most wait.
extends: uneven.yaml
channels:
  main: {phase: 0}
targets:
  wait_over_floor.p50: null
  wait_over_floor.p99: null
  wait_over_floor.p999: null
  wait_ms.p999: {max: 2000}
