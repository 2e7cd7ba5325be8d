# The ledger pauses while workers have whole segments, which become gaps. Each book holds one segment, so all of those win.
extends: base.yaml
settle_s: 20
network:
  rules: {book_jobs: 4}
service: {ms: [1500, 1200, 1000, 800]}
channels:
  main: {send: whole}
workers:
  normal: {slots: 48}
faults:
  outage: {do: [pause], on: [all-ledger], at_s: 2, for_s: 7}
targets:
  refunds.repaid: {min: 1}
  refunds.pending: {max: 0}
