# Few rungs are watched, and half the channels are in parts. Then the observer reads every rung, which lists stand-ins until it wakes.
extends: base.yaml
duration_s: 18
settings: {on_demand: true, low_latency_share: 0.5}
viewers: {count: 8}
observer: {wake_at_s: 14}
targets:
  # The leader is new for at most the first 3 s of sending, in which about 20 segments begin. Each has three rungs that could rest.
  allowances.demand_unknown.cases: {max: 64}
