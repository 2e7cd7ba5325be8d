# A third of the reference, which the other uneven-* scenarios each bend in one way.
extends: kestrel.yaml
warmup_s: 20
duration_s: 60
network:
  gateways: 4
  referees: 2
accounts:
  main: {count: 330}
channels:
  main: {count: 2000}
operators: {count: 50}
workers:
  normal: {count: 235}
  slow: {count: 27}
  turncoats: {count: 5, from_s: 15}
viewers: {count: 1700}
faults:
  freezes: {every_s: 3}
  deaths: {every_s: 15}
targets:
  gateway_cores: null
