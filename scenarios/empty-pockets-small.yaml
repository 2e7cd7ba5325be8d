# The same with two thousand accounts of one channel each.
extends: empty-pockets.yaml
accounts:
  main: {count: 2000, skew: 0}
channels:
  main: {count: 2000}
workers:
  normal: {count: 320}
