# Every recorder loses its disk, one after another, during one outage of the store.
extends: recording-faults.yaml
faults:
  outage: {for_s: 170}
  disk: {on: [all-recorder], in_turn_s: 40, for_s: {min: 1, max: 10}}
  recorders: {at_s: 185}
  slow: {at_s: 200, for_s: 15}
  errors: {at_s: 220, for_s: 15}
