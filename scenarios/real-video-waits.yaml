# The waits of one channel of each format over RTMP, on two real workers with room to spare. For 8 cores.
warmup_s: 12
duration_s: 50
window_s: 50
settle_s: 0
network:
  referee_slots: 8
  rules: {round_ms: 1000, book_rounds: 30, probation_jobs: 4}
accounts:
  main: {count: 2}
channels:
  720p30: {arrive_s: -10, video: 720p30, kbps: 4000}
  1080p60: {arrive_s: -10, video: 1080p60, kbps: 8000}
operators: {count: 2, skew: 0}
workers:
  normal: {count: 2, slots: 4}
viewers: {fetch_all: true, proof_share: 0.25}
targets:
  incomplete: {max: 0}
