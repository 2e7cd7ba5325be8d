# Demand rises from 60% of the fleet to 150%, then falls. 200 workers of 6 slots carry 2,667 channels.
warmup_s: 15
duration_s: 90
network:
  gateways: 4
  referees: 2
  rules: {round_ms: 1000, book_rounds: 30}
accounts:
  main: {count: 200}
channels:
  main: {count: 1600}
  surge: {count: 2400, arrive_s: {min: 10, max: 25}, leave_s: {min: 58, max: 60}}
operators: {count: 40}
workers:
  normal: {count: 200}
viewers: {count: 1000}
targets:
  overload.listed_over_capacity: {min: 0.9}
  overload.recovery_s: {max: 5}
  whole_channels_share: {min: 0.99, channels: main}
  pay_ratio: {max: 1.15, from_s: 25, until_s: 58}
  source_copies: {max: 1.35, from_s: 25, until_s: 58}
