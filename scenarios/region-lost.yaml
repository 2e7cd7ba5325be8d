# East, with every leader, falls silent for good at 20 s. Four workers in the other regions begin to cheat around then.
# The observer can wait at a lost gateway and miss a listing, so count gaps in the recording, with tools/losses.
# Each region is one zone here, so second copies cross regions. With zones: 2 they stay, and east's channels lose their last segments.
extends: regions.yaml
duration_s: 70
window_s: 2
network: {recorders: 2}
channels:
  east: {bytes: 20000}
  west: {bytes: 20000}
  asia: {bytes: 20000}
workers:
  liars: {count: 4, strategy: wrong, from_s: {min: 14, max: 24}}
# Every listed segment is fetched again when it is the oldest.
viewers: {count: 96, skew: 0, oldest_share: 1}
sites:
  east: {on: [ledger-1, ledger-2, gateway-1, gateway-2, referee-1, recorder-1, workers.east], zones: 1}
  west: {on: [ledger-3, ledger-4, gateway-3, gateway-4, referee-2, recorder-2, workers.west, workers.liars], zones: 1}
  asia: {zones: 1}
faults:
  region: {do: [cut-off], on: [sites.east], at_s: 20, for_s: 48}
  # The lab ends every fault with the load. So these come back empty, and give the recording nothing.
  gateway-1: {do: [wipe], on: [gateway-1], at_s: 67.9, for_s: 0.5}
  gateway-2: {do: [wipe], on: [gateway-2], at_s: 67.9, for_s: 0.5}
  recorder-1: {do: [wipe], on: [recorder-1], at_s: 67.9, for_s: 0.5}
targets:
  east: {field: lost, max: 0, channels: east}
  west: {field: lost, max: 0, channels: west}
  asia: {field: lost, max: 0, channels: asia}
  excused.P7: {max: 0}
  allowances.fetch_holders_away.cases: {max: 0}
  allowances.fetch_holders_died.cases: {max: 0}
