# `upgrade-encoders` with recordings, private channels, parts and publishers. It needs --next.
extends: upgrade-encoders.yaml
duration_s: 110
network: {recorders: 2}
settings: {low_latency_share: 0.25}
channels:
  main: {count: 8}
  srt: {count: 4}
  published: {count: 8}
viewers: {count: 30, private_channels: 4}
faults:
  recorders_up: {do: [upgrade], on: [all-recorder], at_s: 3, for_s: 0, in_turn_s: 20}
  recorders_back: {do: [downgrade], on: [all-recorder], at_s: 33, for_s: 0, in_turn_s: 20}
  recorders_again: {do: [upgrade], on: [all-recorder], at_s: 63, for_s: 0, in_turn_s: 20}
targets:
  players.stalls: null   # A viewer of parts has a second in hand, which a killed leader uses up.
