# The reference load, while gateways and ledger nodes fail in turn.
extends: kestrel.yaml
observer: {redial_s: 1}
faults:
  gateway-killed: {do: [kill], on: [gateway-2], at_s: 10, for_s: 10}
  gateway-paused: {do: [pause], on: [gateway-5], at_s: 30, for_s: 15}
  gateway-cut-off: {do: [cut-off], on: [gateway-8], at_s: 55, for_s: 15}
  leader-killed: {do: [kill], on: [money-leader], at_s: 80, for_s: 10}
  ledger-wiped: {do: [wipe], on: [ledger-3], at_s: 100, for_s: 2}
targets:
  wait_over_floor.p50: null
  wait_over_floor.p99: null
  wait_over_floor.p999: null
  work_ratio: null
  pay_ratio: null
  gateway_cores: null
  gateway_peak_rss_mb: null
  stall_hold_ms.max: null
  wait_ms.p999: {max: 2000}
  listed_ms.p999: {max: 1000}
  players.stalls: {max: 0}
  players.no_picture: {max: 0}
  excused.P9: null
  allowances.void_not_filed.cases: null
  allowances.voids_awaited.cases: null
  allowances.charge_unknown.share: {max: 0.05}
  allowances.fetch_holders_died.cases: {max: 0}
  allowances.fetch_holders_away.cases: {max: 0}
  allowances.bought_elsewhere.share: {max: 0.01}
  allowances.lost_in_flight.cases: {max: 0}
  allowances.lost_other_fault.cases: {max: 0}
