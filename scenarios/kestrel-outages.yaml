# The reference load through larger failures: the largest operator, the leader's site, and a rolling restart.
extends: kestrel-failover.yaml
sites:
  east: {on: [ledger-1, ledger-2], share: 0.2}
faults:
  gateway-killed: null
  gateway-paused: null
  gateway-cut-off: null
  leader-killed: null
  ledger-wiped: null
  operator: {do: [pause], on: [operator-1], at_s: 5, for_s: 10}
  site: {do: [cut-off], on: [sites.east], at_s: 25, for_s: 15}
  gateways-restart: {do: [stop], on: [all-gateway], at_s: 55, for_s: 0, in_turn_s: 6}
  ledgers-restart: {do: [stop], on: [all-ledger], at_s: 58, for_s: 0, in_turn_s: 6}
targets:
  listed_ms.p999: {max: 2000}
  wait_ms.p999: null
  # Both copies of a segment may be in the site.
  allowances.fetch_holders_away.cases: null
