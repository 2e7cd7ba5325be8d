# `short-outages`, but two of the three sites are cut off whole, with their gateways. Its target is not met yet.
extends: short-outages.yaml
faults:
  first: {do: [cut-off], on: [sites.west], from: []}
  second: {do: [cut-off], on: [sites.north], from: []}
