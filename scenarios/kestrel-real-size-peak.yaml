# Real sizes, losing in turn a gateway, the largest operator, and a site with the ledger's leader and a fifth of all other nodes. Then every node restarts.
# From 72 to 90 s nothing happens, which leaves room to cut the power on ledger hosts. The gateways' turns take 2 s each after that.
extends: kestrel-real-size.yaml
duration_s: 220
sites:
  east: {on: [ledger-1, ledger-2], share: 0.2}
faults:
  gateway: {do: [kill], on: [gateway-2], at_s: 5, for_s: 10}
  operator: {do: [pause], on: [operator-1], at_s: 15, for_s: 10}
  # A pause works on several hosts, and leaves the site's broadcasters running.
  site: {do: [pause], on: [sites.east], at_s: 30, for_s: 20}
  ledgers-restart: {do: [stop], on: [all-ledger], at_s: 58, for_s: 0, in_turn_s: 3}
  gateways-restart: {do: [stop], on: [all-gateway], at_s: 90, for_s: 0, in_turn_s: 2}
  workers-restart: {do: [stop], on: [all-worker], at_s: 90, for_s: 0, in_turn_s: 0.15}
targets:
  wait_over_floor.p999: null
  work_ratio: null
  pay_ratio: null
  declined_ratio: null
  stall_hold_ms.max: null
  listed_ms.p999: {max: 2000}
  # Both copies of a segment may be in the site.
  players.stalls: null
  excused.P9: null
  allowances.void_not_filed.cases: null
  allowances.bought_after_loss.share: {max: 0.01}
  allowances.bought_elsewhere.share: {max: 0.01}
  allowances.fetch_holders_died.cases: {max: 0}
