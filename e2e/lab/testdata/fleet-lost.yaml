# The workers that are left can make every channel's small renditions, and not its whole ladder.
extends: small.yaml
duration_s: 20
channels:
  main: {count: 60}
workers:
  normal: {count: 3}
  leavers: {count: 6, operators: 3}
faults:
  silent: {do: [pause], on: [workers.leavers], at_s: 10, for_s: 9}
targets:
  incomplete: null
  lost: {max: 0}
  refused: {max: 0}
