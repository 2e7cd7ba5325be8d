# The money group has no quorum for a minute. Meanwhile a gateway dies, two broadcasts start and a worker begins to cheat.
extends: calm.yaml
duration_s: 80
settle_s: 150
network:
  rules: {round_ms: 2000, book_rounds: 50}
channels:
  late: {count: 2, arrive_s: {min: 35, max: 40}}
workers:
  liar: {count: 1, strategy: wrong, from_s: 30}
faults:
  money: {do: [mute-group], on: [all-ledger], raft_group: 0, at_s: 6, for_s: 60}
  gateway: {do: [kill], on: [gateway-1], at_s: 20, for_s: 10}
targets:
  players.stalls: {max: 0}
  cheats.honest_convicted: {max: 0}
