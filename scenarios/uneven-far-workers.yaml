# Workers are 20 to 150 ms away, and of very different sizes. The floor leaves the round trip out.
extends: uneven.yaml
workers:
  "*": {round_trip_ms: {min: 20, max: 150}, slots: {median: 4, sigma: 0.9}}
targets:
  wait_over_floor.p50: {max: 0.47}
  wait_over_floor.p99: {max: 0.65}
  wait_over_floor.p999: {max: 1.1}
