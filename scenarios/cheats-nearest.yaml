# Only the cheats are next door. Every honest worker is in another region.
extends: cheats.yaml
workers:
  normal: {round_trip_ms: 70}
