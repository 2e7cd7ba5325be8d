# A small `upgrade` that fits three cores, with a node killed at each step while the releases are mixed. It needs --next.
extends: upgrade.yaml
warmup_s: 8
network:
  rules: {round_ms: 1000, book_rounds: 20}
accounts:
  main: {count: 10}
channels:
  main: {count: 60}
operators: {count: 6}
workers:
  normal: {count: 16}
viewers: {count: 50}
faults:
  workers_up: {in_turn_s: 1.5}
  workers_back: {in_turn_s: 1.5}
  workers_again: {in_turn_s: 1.5}
  kill_up: {do: [kill], on: [money-leader], at_s: 13, for_s: 1}
  kill_back: {do: [kill], on: [gateway-2], at_s: 43, for_s: 1}
  kill_again: {do: [wipe], on: [ledger-2], at_s: 73, for_s: 1}
  kill_finalizing: {do: [kill], on: [money-leader], at_s: 90, for_s: 1}
  kill_final: {do: [kill], on: [gateway-1], at_s: 96, for_s: 1}
