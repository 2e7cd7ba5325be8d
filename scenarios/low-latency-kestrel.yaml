# A thirtieth of Kestrel, with every channel in parts, and each worker as likely to freeze or die as there.
# There are as many viewers as channels, so that few faults give a steady rate of stalls. It needs three quiet cores.
warmup_s: 10
duration_s: 600
settle_s: 0
network:
  gateways: 2
  rules: {round_ms: 2000, book_rounds: 30, probation_jobs: 0}
service: {slow_share: 0.001}
settings: {low_latency_share: 1}
accounts:
  main: {count: 30, skew: 1.1}
channels:
  main: {count: 200}
operators: {count: 12}
workers:
  normal: {count: 24}
  slow: {count: 3, speed: 0.5}
viewers: {count: 200, skew: 0}
faults:
  freezes: {do: [pause], on: [worker], every_s: 30, for_s: 5}
  deaths: {do: [kill], on: [worker], at_s: 15, every_s: 150, for_s: 20}
targets:
  incomplete: {max: 0}
  low_latency.stalls_per_hour: {max: 3}
  low_latency.delay_ms.p50: {max: 1500}
