# The largest operator's whole fleet stalls, twice.
extends: uneven.yaml
faults:
  stall: {do: [pause], on: [operator-1], at_s: 20, for_s: 5, every_s: 20}
