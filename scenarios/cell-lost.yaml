# One of three cells loses all of its nodes for good, and staff empty it a minute later. Meanwhile they suspend a channel of another cell,
# and afterwards one of its own. Each cell has the load of money-outage. Compare the others' p99.9 before the fault and during it.
extends: two-cells.yaml
duration_s: 180
settle_s: 660
network: {cells: 3, gateways: 9, referees: 3, recorders: 6}
accounts:
  main: {count: 180}
channels:
  main: {count: 200, gateways: [1, 2, 3, 4, 5, 6]}
  second: null
  lost: {count: 100, gateways: [7, 8, 9]}
  suspended: {count: 1, gateways: [1], suspend_at_s: 90, leave_s: 100}
  suspended-after: {count: 1, gateways: [7], suspend_at_s: 150, leave_s: 160}
workers:
  normal: {count: 63}
viewers: {count: 150}
faults:
  cell: {do: [lose-cell], on: [cell-3], at_s: 60, for_s: 60}
targets:
  incomplete: {channels: main}
  players.stalls: {channels: main}
  calm: {field: wait_ms.p999, below: 450, channels: main, until_s: 60}
  meanwhile: {field: wait_ms.p999, below: 450, channels: main, from_s: 60, until_s: 120}
  back_on_air: {field: incomplete, max: 0, channels: lost, from_s: 135}
  suspensions.max_ms: {max: 5000}
  allowances.win_pending.cases: {max: 0}
