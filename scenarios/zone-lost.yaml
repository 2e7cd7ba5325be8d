# The load and the faults of region-lost, in three zones of one region. The zone with every leader falls silent for good at 20 s.
# Each zone has two gateways, so a copy that ignored zones would often be lost with its original.
extends: region-lost.yaml
sites:
  east: {round_trip_ms: 2, region: home}
  west: {round_trip_ms: 2, region: home}
  asia: {round_trip_ms: 2, region: home}
targets:
  # The audit excuses a failed fetch of the oldest segment, which may have left the playlist. Here none should fail.
  allowances.fetch_unlisted.cases: {max: 0}
