# More channels than the fleet can take arrive, and the readers of each that is refused hang up and dial again every second.
extends: base.yaml
channels:
  main: {count: 600}
  excess: {count: 1200, arrive_s: {min: 10, max: 12}}
workers:
  normal: {count: 100}
viewers: {count: 500}
observer: {redial_s: 1, scatter: true}
targets:
  lost: {max: 0}
  on-air-whole: {field: whole_channels_share, min: 0.99, channels: main}
  pay_ratio: {max: 1.15}
