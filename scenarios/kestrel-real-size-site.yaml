# Real sizes, while a site with the ledger's leader and a fifth of all other nodes falls silent for 20 s.
# A pause works on several hosts, and leaves the site's broadcasters running. On one machine, --set 'faults.site.do=[cut-off]' drops its packets instead.
extends: kestrel-real-size.yaml
sites:
  east: {on: [ledger-1, ledger-2], share: 0.2}
faults:
  site: {do: [pause], on: [sites.east], at_s: 30, for_s: 20}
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
  allowances.voids_awaited.cases: null
  allowances.charge_unknown.share: {max: 0.05}
  allowances.bought_after_loss.share: {max: 0.01}
  allowances.bought_elsewhere.share: {max: 0.01}
  allowances.fetch_holders_died.cases: {max: 0}
