# A site is cut off for 20 s, with the busiest gateway, a ledger node and a third of the workers. Its broadcasters must move.
extends: real-size-base.yaml
channels:
  main: {gateways: [1, 1, 2, 3, 4]}
workers:
  east: {count: 7, operators: 2}
sites:
  east: {on: [gateway-1, ledger-1, workers.east]}
faults:
  site: {do: [cut-off], on: [sites.east], at_s: 10, for_s: 20}
targets:
  listed_ms.p999: {max: 2500}
