# Every rung of every channel is woken at once, on a fleet that fits little more than the lowest ones. For 4 cores.
# Viewers get lower rungs, and no gap.
warmup_s: 80
duration_s: 40
network:
  rules: {round_ms: 2000, book_rounds: 30}
settings: {on_demand: true, low_latency_share: 0.2}
accounts:
  main: {count: 10}
channels:
  main: {count: 200, arrive_s: {min: -80, max: -60}}
workers:
  normal: {count: 10, slots: 6}
viewers: {count: 30}
observer: {wake_at_s: 10}
targets:
  lost: {max: 0}
  refused: {max: 0}
  before: {field: incomplete, until_s: 10, max: 0}
  short: {field: incomplete, from_s: 10, min: 1000}
