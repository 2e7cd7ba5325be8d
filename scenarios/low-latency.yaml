# Half of the channels are shown in parts, while workers cheat, freeze and die in mid-segment, and so do gateways,
# each ledger node in turn, and the referee. Fits two cores.
warmup_s: 2
duration_s: 90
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
viewers: {count: 40, skew: 0, proof_share: 0.3, oldest_share: 1}
faults:
  late: {do: [pause], on: [worker], at_s: 1, every_s: 3, for_s: {min: 0.3, max: 5}}
  dead: {do: [kill], on: [worker], at_s: 2, every_s: 5, for_s: 2}
  gateway: {do: [kill, pause], on: [gateway], at_s: 8, every_s: 20, for_s: 3}
  ledger-1: {do: [kill], on: [ledger-1], at_s: 18, for_s: 3}
  ledger-2: {do: [kill], on: [ledger-2], at_s: 38, for_s: 3}
  ledger-3: {do: [kill], on: [ledger-3], at_s: 58, for_s: 3}
  referee: {do: [pause, kill], on: [referee], at_s: 30, for_s: 3}
targets:
  cheats.honest_convicted: {max: 0}
