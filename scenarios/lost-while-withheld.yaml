# The fastest operator withholds, and while its segments are being rescued one gateway dies and then another freezes.
extends: real-size-base.yaml
workers:
  favourite: {count: 5, operators: 1, speed: 1.5, strategy: idle, from_s: 10}
faults:
  lost: {do: [wipe], on: [gateway-1], at_s: 12, for_s: 2}
  frozen: {do: [pause], on: [gateway-2], at_s: 20, for_s: 9}
targets:
  listed_ms.p999: {max: 2000}
