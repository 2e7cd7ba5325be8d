# Real sizes on gateways' links that are about a third full, for 4 cores. Little of the second copy should follow a segment's last byte.
extends: base.yaml
warmup_s: 16
duration_s: 20
network: {gateways: 4, mtu: 9000}
gateway: {memory_mb: 2048}
accounts:
  main: {count: 4}
channels:
  main: {count: 24, bytes: 1500000, arrive_s: {min: 0, max: 4}}
operators: {count: 6}
workers:
  normal: {count: 16}
viewers: {count: 0, fetch_all: true, oldest_share: 0}
links:
  gateways: {on: [all-gateway], up_mbit_s: 400, down_mbit_s: 400, round_trip_ms: 2}
targets:
  incomplete: {max: 0}
  wait_ms.p50: {max: 75}
  stages_ms.p50.listing: {max: 35}   # A whole copy alone takes 32 ms on an idle link.
