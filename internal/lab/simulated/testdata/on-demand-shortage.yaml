# Every channel wakes at once, on workers that fit little more than the lowest rungs. Viewers get lower rungs, and no gap.
extends: calm.yaml
warmup_s: 30
duration_s: 24
settings: {on_demand: true, low_latency_share: 0.5}
channels:
  main: {count: 20}
workers:
  normal: {count: 3, slots: 2}
viewers: {count: 3}
observer: {wake_at_s: 6}
targets:
  incomplete: null
  short: {field: incomplete, from_s: 6, min: 10}
  lost: {max: 0}
  refused: {max: 0}
