# One of six gateways loses half of the bandwidth that it needs, and stays alive. The others have room.
extends: base.yaml
duration_s: 35
network: {gateways: 6, mtu: 9000}
accounts:
  main: {count: 20}
channels:
  main: {count: 120, bytes: 150000}
operators: {count: 12}
workers:
  normal: {count: 32}
viewers: {count: 20, fetch_all: true, oldest_share: 0}
links:
  slowed: {on: [gateway-2], up_mbit_s: 36, down_mbit_s: 36, rates_from_s: 10}
targets:
  incomplete: {max: 0}   # Not met yet: those in flight can be lost.
