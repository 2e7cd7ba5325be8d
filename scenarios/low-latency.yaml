# Half of the channels are made in parts, while workers cheat, freeze and die, and so do a gateway and the referee. Fits two cores.
warmup_s: 2
duration_s: 60
network:
  gateways: 3
  rules: {round_ms: 500, book_rounds: 30, probation_jobs: 0}
settings: {low_latency_share: 0.5}
accounts:
  main: {count: 4}
channels:
  main: {count: 30}
operators: {count: 8}
workers:
  normal: {count: 16}
  always: {count: 1, strategy: wrong, new_keys: 10, operators: 1}
viewers: {count: 10}
faults:
  late: {do: [pause], on: [worker], at_s: 1, every_s: 3, for_s: {min: 0.3, max: 5}}
  dead: {do: [kill], on: [worker], at_s: 2, every_s: 5, for_s: 2}
  gateway: {do: [kill], on: [gateway], at_s: 15, every_s: 30, for_s: 3}
  referee: {do: [pause, kill], on: [referee], at_s: 30, for_s: 3}
targets:
  cheats.honest_convicted: {max: 0}
