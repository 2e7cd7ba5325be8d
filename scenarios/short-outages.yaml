# Ledger nodes in three sites, with a gateway or two in each. Every 8 s no ledger node reaches another, for 1 s. It fits three cores.
# With --set sites=null all are in one site.
extends: three-sites.yaml
duration_s: 50
settle_s: 0
network: {gateways: 4}
workers:
  normal: {count: 24}
sites:
  west: {on: [ledger-2, gateway-2], round_trip_ms: 70}
  north: {on: [ledger-3, gateway-3], round_trip_ms: 70}
faults:
  first: {do: [cut], on: [ledger-1], from: [ledger-2, ledger-3], at_s: 4, for_s: 1, every_s: 8}
  second: {do: [cut], on: [ledger-2], from: [ledger-3], at_s: 4, for_s: 1, every_s: 8}
targets:
  wait_ms.max: {max: 2500}   # Not always met with three sites.
