# For about eight small hosts, with power losses and partitions made from outside. The record is not sampled,
# so the audit covers every ticket. The lab itself strikes only gateways and workers.
extends: random-faults.yaml
duration_s: 180
settle_s: 40
network: {gateways: 5, ledgers: 3, referees: 2}
accounts:
  main: {count: 20}
channels:
  main: {count: 150}
  passing: {count: 30}
operators: {count: 12}
workers:
  normal: {count: 40}
  turncoats: {count: 4, from_s: {min: 0, max: 120}}
viewers: {count: 200}
faults:
  gateways: {do: [kill, stop, pause, wrong-clock]}
  workers: {do: [kill, stop, pause, wipe, old-disk, wrong-clock]}
  ledgers: null
  blackouts: null
