# The costs of channels differ fivefold.
extends: uneven.yaml
channels:
  main: {count: 1400, cost: 0.45}
  costly: {count: 600, cost: 2.25}
