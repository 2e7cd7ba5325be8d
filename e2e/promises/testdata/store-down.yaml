# The store is down for longer than gateways keep a segment, and meanwhile a recorder loses its disk.
extends: base.yaml
duration_s: 30
settle_s: 5
network: {recorders: 2}
gateway: {window: 8s}
faults:
  outage: {do: [kill], on: [store], at_s: 1, for_s: 27}
  disk: {do: [wipe], on: [recorder-1], at_s: 26, for_s: 1}
