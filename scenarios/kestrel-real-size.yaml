# The reference at real sizes: 1.5 MB in and 1.4 MB out, with each rendition fetched. For 65 hosts: five with a ledger
# node, and 60 with a gateway of 100 channels, which needs 10 GiB and about 2.5 Gbit/s each way.
extends: kestrel.yaml
warmup_s: 50 # Long enough for the gateways' memory to fill.
network: {gateways: 60, referees: 12}
gateway: {memory_mb: 10240}
channels:
  main: {bytes: 1500000}
# A few players show stalls. More would stand for viewers that a CDN serves.
viewers: {count: 300, fetch_all: true, oldest_share: 0}
targets:
  wait_over_floor.p50: null
  wait_over_floor.p99: null
  wait_over_floor.p999: {max: 1}
  gateway_cores: null
  gateway_peak_rss_mb: {max: 10240}
  players.stalls: {max: 0}
