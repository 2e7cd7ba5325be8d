# Service times are near the length of a segment.
extends: uneven.yaml
service: {ms: [1800, 1125, 675, 450]}
channels:
  main: {count: 450}
accounts:
  main: {count: 75}
