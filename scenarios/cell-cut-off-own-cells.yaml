# As cell-cut-off, with two cells on nodes of their own. The money group goes on drawing and serving cell 2, while no packet passes
# between it and cell 1's nodes, gateways, workers, referee and recorders. It needs root, and takes 26 minutes.
extends: two-cells.yaml
duration_s: 860
settle_s: 660
channels:
  late: {count: 10, gateways: [1, 2, 3], arrive_s: {min: 610, max: 620}}
  suspended: {count: 1, gateways: [2], suspend_at_s: 660, leave_s: 690}
workers:
  liars: {count: 2, cell: 1, strategy: wrong, from_s: {min: 570, max: 710}}
faults:
  ledger: {do: [cut], on: [all-ledger], from: [all-in-cell-1], at_s: 540, for_s: 300}
  gateway: {do: [kill], on: [gateway-1], at_s: 580, for_s: 10}
targets:
  incomplete: {channels: main}
  second: {field: incomplete, max: 0, channels: second}
  late_starts: {field: incomplete, max: 0, channels: late}
  until_suspended: {field: incomplete, max: 0, channels: suspended, until_s: 659}
  players.stalls: {channels: main}
  late_stalls: {field: players.stalls, max: 0, channels: late}
  as_it_ends: {field: wait_ms.p99, below: 450, channels: main, from_s: 838}
  cheats.caught: {min: 2}
  cheats.max_finding_ms: {max: 10000}
  suspensions.max_ms: {max: 5000}
  allowances.task_referee_away.cases: {max: 0}
  allowances.win_pending.cases: {max: 0}
