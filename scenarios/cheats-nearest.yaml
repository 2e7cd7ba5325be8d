# The cheats of cheats.yaml, among a quarter of its load, and they alone are next door. Every honest worker is in another region.
extends: cheats.yaml
channels:
  main: {count: 500}
workers:
  normal: {count: 120, round_trip_ms: 70}
viewers: {count: 100}
