# Every job takes too long: it starts at the header, and ends 7.5 s after the last byte.
extends: base.yaml
duration_s: 6
settle_s: 35
# Books last long enough for every void to come before its draw.
network: {rules: {book_rounds: 120}}
service: {ms: [9500, 9500, 9500, 9500], sigma: 0}
channels:
  main: {count: 6}
workers:
  normal: {slots: 100}
