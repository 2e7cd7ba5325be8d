# Every channel is shown in parts. Workers fetch them as viewers do, and mark the jobs whose parts came soon, and with their own
# receipts. They never cheat, so none is banned. At least 4% of the marked jobs must have been run by another, which would convict.
# One honest worker is so far away that its checks outlast the shortest hold.
extends: smoke.yaml
duration_s: 300
settle_s: 0
network:
  rules: {probation_jobs: 0}
settings: {low_latency_share: 1}
channels:
  main: {count: 80}
operators: {count: 12}
workers:
  "*": {slots: 12, cores: 12}
  normal: {count: 8}
  far: {count: 1, round_trip_ms: 250}
  watching: {count: 3, strategy: watch, share: 0, operators: 3, speed: 2}
  trailing: {count: 3, strategy: watch, share: 0, operators: 3, round_trip_ms: 40}
  delaying: {count: 3, strategy: delay, share: 0, operators: 3}
viewers: {count: 20}
targets:
  cheats.strategies.watching.sample.guessed: {min: 1500}
  cheats.strategies.watching.sample.rate: {min: 0.04}
  cheats.strategies.trailing.sample.guessed: {min: 1500}
  cheats.strategies.trailing.sample.rate: {min: 0.04}
  cheats.strategies.delaying.sample.guessed: {min: 500}
  cheats.strategies.delaying.sample.rate: {min: 0.04}
