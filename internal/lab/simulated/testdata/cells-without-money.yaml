# As money-outage, with two cells on nodes of their own, and every node of the money group killed. A cell's node restarts meanwhile.
extends: money-outage.yaml
network: {cells: 2, gateways: 6, referees: 2}
channels:
  main: {count: 6}
workers:
  normal: {count: 8}
faults:
  money: {do: [kill]}
  leader: {do: [kill], on: [cell-2-1], at_s: 45, for_s: 5}
