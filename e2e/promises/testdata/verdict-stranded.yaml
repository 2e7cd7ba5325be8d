# As in verdict-passed-on, but the referee's one gateway loses the other gateways too. Only workers link the two sides.
# The referee's link is slow and the cheats begin in turn, so that some dispute is surely being heard at the cut.
extends: base.yaml
duration_s: 24
settle_s: 6
workers:
  first: {count: 3, strategy: garbage, from_s: 0.5, slots: 12, operators: 3}
  second: {count: 3, strategy: garbage, from_s: 1, slots: 12, operators: 3}
  third: {count: 3, strategy: garbage, from_s: 1.5, slots: 12, operators: 3}
  fourth: {count: 3, strategy: garbage, from_s: 2, slots: 12, operators: 3}
  fifth: {count: 3, strategy: garbage, from_s: 2.5, slots: 12, operators: 3}
channels:
  main: {count: 48}
links:
  referee: {on: [all-referee], round_trip_ms: 900}
faults:
  referee: {do: [cut], on: [all-referee], from: [all-ledger, gateway-2, gateway-3], at_s: 0, for_s: 22}
  gateway: {do: [cut], on: [gateway-1], from: [all-ledger, gateway-2, gateway-3], at_s: 3, for_s: 19}
