# Every job is checked, and lone cheats try all the same, while their checkers freeze and die. Fits two cores.
warmup_s: 2
duration_s: 60
network:
  gateways: 2
  rules: {round_ms: 500, book_rounds: 30, probation_jobs: 0}
settings: {check_percent: 100, source_rendition: true}
accounts:
  main: {count: 4}
channels:
  main: {count: 30}
operators: {count: 8}
workers:
  normal: {count: 16}
  always: {count: 1, strategy: wrong, new_keys: 30, operators: 1}
  rarely: {count: 1, strategy: wrong, share: 0.1, new_keys: 10, operators: 1}
viewers: {count: 10}
faults:
  late: {do: [pause], on: [worker], at_s: 1, every_s: 1, for_s: {min: 0.3, max: 7}}
  dead: {do: [kill], on: [worker], at_s: 2, every_s: 3, for_s: 2}
  referee: {do: [pause, kill], on: [referee], at_s: 10, every_s: 20, for_s: 8}
targets:
  cheats.honest_convicted: {max: 0}
  cheats.strategies.always.bad_published: {max: 0}
  cheats.strategies.rarely.bad_published: {max: 0}
  excused.P3: {max: 0}
