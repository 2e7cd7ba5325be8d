# A steady load of 720p30 over RTMP, on ten cores of real ffmpeg workers. A sweep finds the knee.
warmup_s: 12
duration_s: 30
window_s: 30
network:
  referee_slots: 8
  rules: {round_ms: 1000, book_rounds: 30, probation_jobs: 4}
accounts:
  main: {count: 4}
channels:
  main: {count: 4, video: 720p30, kbps: 4000}
operators: {count: 4}
workers:
  normal: {count: 4, slots: 3}   # Each has its share of the cores, as in `tombola dev`.
cpus:
  fleet: {on: [all-worker, all-referee], cores: 10, shared: true}
viewers: {fetch_all: true}
sweep: {key: channels.main.count, from: 3, to: 36}
