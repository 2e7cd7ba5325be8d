# A tenth of kestrel-peak, for five ledger hosts and 15 gateway hosts. Run it before the whole.
extends: kestrel-peak.yaml
network: {gateways: 15, referees: 2}
accounts:
  main: {count: 100}
channels:
  main: {count: 600}
operators: {count: 15}
workers:
  normal: {count: 70}
  slow: {count: 8}
  turncoats: {count: 2}
viewers: {count: 30}
faults:
  freezes: {every_s: 10}
  deaths: {every_s: 50}
