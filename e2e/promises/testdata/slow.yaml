# Every job takes too long: it starts at the header, and ends 7.5 s after the last byte.
extends: base.yaml
duration_s: 6
# Its books are shorter than its tasks, so their draws must wait for the voids.
settle_s: 20
service: {ms: [9500, 9500, 9500, 9500], sigma: 0}
channels:
  main: {count: 6}
workers:
  normal: {slots: 100}
