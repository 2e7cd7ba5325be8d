# Four channels of 6 Mbit/s on two gateways of 50 Mbit/s. Three fit.
extends: small.yaml
duration_s: 14
network: {gateways: 2, mtu: 9000}
channels:
  main: {count: 4, bytes: 1500000}
viewers: {count: 0, fetch_all: true, oldest_share: 0}
links:
  gateways: {on: [all-gateway], up_mbit_s: 50, down_mbit_s: 50, round_trip_ms: 2}
targets:
  incomplete: null
  lost: {max: 7} # Of 28. All four are admitted before anything shows that the links are full.
  refused: {max: 21} # Refusing everyone would leave no gap either.
