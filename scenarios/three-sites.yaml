# Ledger nodes in three sites 70 ms apart. Gateways, workers and the audience are with the first.
extends: smoke.yaml
sites:
  west: {on: [ledger-2], round_trip_ms: 70}
  north: {on: [ledger-3], round_trip_ms: 70}
