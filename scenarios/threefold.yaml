# Three times the reference, for several hosts.
extends: tenfold.yaml
network:
  gateways: 30
  playlist_groups: 5
  referees: 12
accounts:
  main: {count: 3000}
channels:
  main: {count: 18000}
operators: {count: 450}
workers:
  normal: {count: 2112}
  slow: {count: 240}
  turncoats: {count: 48}
viewers: {count: 15000}
faults:
  freezes: {every_s: 0.333}
  deaths: {every_s: 1.667}
