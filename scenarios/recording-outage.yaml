# The store is down for ten minutes, and a recorder loses its disk near their end.
extends: recording-faults.yaml
duration_s: 780
faults:
  outage: {for_s: 600}
  disk: {at_s: 580}
  recorders: {at_s: 640}
  slow: {at_s: 650}
  errors: {at_s: 710}
