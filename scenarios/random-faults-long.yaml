# Thirty minutes of random faults, with channels coming and going.
extends: random-faults.yaml
duration_s: 1800
window_s: 30
network:
  gateways: 4
  ledgers: 5
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 40}
channels:
  main: {count: 200}
  passing: {count: 100}
operators: {count: 15}
workers:
  normal: {count: 56}
  turncoats: {count: 4, from_s: {min: 0, max: 1200}, after_jobs: 2000, new_keys: 3}
viewers: {count: 200}
