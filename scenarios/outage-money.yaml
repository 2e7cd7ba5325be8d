# Only the money group has no quorum, for 10 s, in a small recorded network. It fits two cores.
warmup_s: 20
duration_s: 60
settle_s: 0
scratch: /dev/shm
network: {gateways: 3, ledgers: 3, referees: 1, recorders: 2}   # The default rules: books last as in production.
accounts:
  main: {count: 20, skew: 1.1}
channels:
  main: {count: 100}
operators: {count: 6}
workers:
  normal: {count: 18}
viewers: {count: 50}
faults:
  ledger: {do: [mute-group], on: [all-ledger], raft_group: 0, at_s: 20, for_s: 10}
