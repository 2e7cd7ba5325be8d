# The money group has no quorum for five minutes. Meanwhile a gateway dies, ten broadcasts start, two workers begin to cheat,
# and staff suspend a channel. Every book is then drawn, so all payments are audited. It fits three cores, and takes 17 minutes.
extends: outage-money.yaml
duration_s: 350
settle_s: 660
window_s: 10
accounts:
  main: {count: 60}
channels:
  late: {count: 10, arrive_s: {min: 100, max: 110}}
  suspended: {count: 1, suspend_at_s: 150, leave_s: 180}
workers:
  normal: {count: 21}
  liars: {count: 2, strategy: wrong, from_s: {min: 60, max: 200}}
faults:
  ledger: {at_s: 30, for_s: 300}
  gateway: {do: [kill], on: [gateway-1], at_s: 70, for_s: 10}
targets:
  incomplete: {max: 0, channels: main}
  late_starts: {field: incomplete, max: 0, channels: late}
  until_suspended: {field: incomplete, max: 0, channels: suspended, until_s: 149}
  stalls: {field: players.stalls, max: 0, channels: main}
  late_stalls: {field: players.stalls, max: 0, channels: late}
  as_it_ends: {field: wait_ms.p99, below: 450, channels: main, from_s: 328}
  cheats.caught: {min: 2}
  cheats.max_finding_ms: {max: 10000}
  suspensions.max_ms: {max: 5000}
  allowances.task_referee_away.cases: {max: 0}
  allowances.win_pending.cases: {max: 0}
