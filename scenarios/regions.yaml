# Three regions, each with two gateways, a referee, workers, broadcasters and viewers. The run's flows.tsv has the bytes between them.
# East has the leaders. East to west is 70 ms, and asia is 140 ms from both. Five ledger nodes are spread 2, 2 and 1.
# Each region has two zones, so second copies stay in it.
warmup_s: 20
duration_s: 40
settle_s: 0
scratch: /dev/shm
network: {gateways: 6, ledgers: 5, referees: 3, local_audience: true, mtu: 9000, congestion: cubic}
accounts:
  main: {count: 12, skew: 1.1}
channels:
  east: {count: 16, gateways: [1, 2], bytes: 100000}
  west: {count: 16, gateways: [3, 4], bytes: 100000}
  asia: {count: 16, gateways: [5, 6], bytes: 100000}
operators: {count: 6, skew: 0}
workers:
  east: {count: 8}
  west: {count: 8}
  asia: {count: 8}
# Each viewer asks a random gateway, so a channel is watched in every region.
viewers: {count: 96, skew: 0}
sites:
  east: {on: [ledger-1, ledger-2, gateway-1, gateway-2, referee-1, workers.east], round_trip_ms: 70, zones: 2}
  west: {on: [ledger-3, ledger-4, gateway-3, gateway-4, referee-2, workers.west], round_trip_ms: 70, zones: 2}
  asia: {on: [ledger-5, gateway-5, gateway-6, referee-3, workers.asia], round_trip_ms: 140, zones: 2}
# These are what each region would wait with a playlist group of its own. One group for all misses them.
targets:
  east: {field: wait_ms.p50, max: 130, channels: east}
  west: {field: wait_ms.p50, max: 130, channels: west}
  asia: {field: wait_ms.p50, max: 220, channels: asia}
  incomplete: {max: 0}
