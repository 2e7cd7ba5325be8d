# Two cells on nodes of their own, each with the load of money-outage, and no fault. Viewers ask any gateway, so half cross to the other cell.
warmup_s: 20
duration_s: 60
settle_s: 0
window_s: 10
scratch: /dev/shm
network: {cells: 2, gateways: 6, ledgers: 3, referees: 2, recorders: 4}
accounts:
  main: {count: 120, skew: 1.1}
channels:
  main: {count: 100, gateways: [1, 2, 3]}
  second: {count: 100, gateways: [4, 5, 6]}
operators: {count: 6}
workers:
  normal: {count: 42}
viewers: {count: 100}
targets:
  incomplete: {max: 0}
  players.stalls: {max: 0}
