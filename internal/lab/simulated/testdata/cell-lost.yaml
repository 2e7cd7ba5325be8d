# The money group is down while a worker of cell 2 is caught. That cell is then lost for good, with its ban and its tickets, and staff empty it.
extends: calm.yaml
duration_s: 70
settle_s: 150
network:
  cells: 2
  gateways: 4
  referees: 2
  rules: {round_ms: 2000, book_rounds: 50}
channels:
  main: {count: 2, gateways: [1, 2]}
  lost: {count: 2, gateways: [3, 4]}
workers:
  normal: {count: 8}
  liar: {count: 1, cell: 2, strategy: wrong, from_s: 10}
faults:
  money: {do: [kill], on: [all-ledger], at_s: 4, for_s: 28}
  cell: {do: [lose-cell], on: [cell-2], at_s: 28, for_s: 12}
targets:
  incomplete: {channels: main}
  before: {field: incomplete, max: 0, channels: lost, until_s: 26}
  back_on_air: {field: incomplete, max: 0, channels: lost, from_s: 55}
