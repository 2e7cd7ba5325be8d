# Rungs on demand, half of them in parts, through a gateway's death and an election. At 30 s every rung is woken.
extends: calm.yaml
warmup_s: 10
duration_s: 44
settings: {on_demand: true, low_latency_share: 0.5}
channels:
  main: {count: 8}
viewers: {count: 4}
observer: {wake_at_s: 30}
faults:
  gateway: {do: [kill], on: [gateway-1], at_s: 5, for_s: 4}
  ledger: {do: [kill], on: [ledger-1], at_s: 18, for_s: 4}
targets:
  incomplete: null
  lost: {max: 0}
  woken: {field: incomplete, from_s: 28, max: 0}
  resting: {field: jobs_per_segment, until_s: 28, max: 2}
