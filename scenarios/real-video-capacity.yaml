# How many channels stay whole for a minute on given cores, when encoders that reconnect offer 1.5 times what plain
# ffmpeg fits there. For 8 cores. The counts of channels give only their proportions.
warmup_s: 30
duration_s: 60
window_s: 60
settle_s: 0
network:
  gateways: 2
  ledgers: 1
  referee_slots: 3
  rules: {round_ms: 2000, book_rounds: 30, probation_jobs: 4}
video: {load: 1.5, remake_share: 0.01}
accounts:
  main: {count: 4}
channels:
  720p30: {count: 3, video: 720p30, kbps: 4000}
  1080p60: {count: 1, video: 1080p60, kbps: 8000}
workers:
  small: {slots: 3, operators: 1}
  medium: {slots: 4, operators: 1}
cpus:
  small: {on: [workers.small], cores: 3}
  medium: {on: [workers.medium, all-referee], cores: 4, shared: true}
targets:
  video.whole_over_fit: {min: 0.9}   # With ffmpeg 5.1. From 7 on, the aim is 1.1.
  lost: {max: 0}
  source_copies: {max: 1.35}
  pay_ratio: {max: 1.15}
