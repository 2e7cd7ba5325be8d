# Gateways, ledger nodes and workers fail at random. Segments may be lost, and no promise may.
extends: calm.yaml
duration_s: 60
workers:
  normal: {count: 6}
faults:
  gateways: {do: [kill, stop, cut-off], on: [gateway], at_s: 2, for_s: {min: 1, max: 10}, gap_s: {min: 8, max: 12}}
  ledgers: {do: [kill, stop, cut-off, wipe], on: [ledger, money-leader], at_s: 1, for_s: {min: 1, max: 8}, gap_s: {min: 2, max: 8}}
  workers: {do: [kill, cut-off], on: [worker], at_s: 3, for_s: {min: 1, max: 8}, every_s: {min: 4, max: 10}}
targets:
  incomplete: {max: 12}
