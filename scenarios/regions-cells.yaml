# As regions, but each region is a cell with three nodes of its own, so no listing waits for another region.
warmup_s: 20
duration_s: 40
settle_s: 0
scratch: /dev/shm
network: {cells: 3, gateways: 6, ledgers: 5, referees: 3, local_audience: true, mtu: 9000, congestion: cubic}
accounts:
  main: {count: 12, skew: 1.1}
channels:
  east: {count: 16, gateways: [1, 2], bytes: 100000}
  west: {count: 16, gateways: [3, 4], bytes: 100000}
  asia: {count: 16, gateways: [5, 6], bytes: 100000}
operators: {count: 2, skew: 0}
workers:
  east: {count: 8, cell: 1}
  west: {count: 8, cell: 2}
  asia: {count: 8, cell: 3}
# Each viewer asks a random gateway, so a channel is watched in every region.
viewers: {count: 96, skew: 0}
sites:
  east: {on: [ledger-1, ledger-2, gateway-1, gateway-2, referee-1, workers.east, cell-1-1, cell-1-2, cell-1-3], round_trip_ms: 70, zones: 2}
  west: {on: [ledger-3, ledger-4, gateway-3, gateway-4, referee-2, workers.west, cell-2-1, cell-2-2, cell-2-3], round_trip_ms: 70, zones: 2}
  asia: {on: [ledger-5, gateway-5, gateway-6, referee-3, workers.asia, cell-3-1, cell-3-2, cell-3-3], round_trip_ms: 140, zones: 2}
targets:
  east: {field: wait_ms.p50, max: 130, channels: east}
  west: {field: wait_ms.p50, max: 130, channels: west}
  asia: {field: wait_ms.p50, max: 220, channels: asia}
  incomplete: {max: 0}
