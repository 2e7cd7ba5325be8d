# Every job takes too long: it starts at the header, and ends 7.5 s after the last byte.
extends: base.yaml
duration_s: 10
service: {ms: [9500, 9500, 9500, 9500], sigma: 0}
channels:
  main: {count: 6}
workers:
  normal: {slots: 100}
