# A steady load of 720p30 over RTMP, on ten cores of real ffmpeg workers. A sweep finds the knee.
warmup_s: 12
duration_s: 30
window_s: 30
network:
  referee_slots: 4
  rules: {round_ms: 1000, book_rounds: 10, probation_jobs: 4}
accounts:
  main: {count: 4}
channels:
  main: {count: 4, video: 720p30, kbps: 4000}
operators: {count: 5}
workers:
  normal: {count: 5, slots: 4}
cpus:
  fleet: {on: [all-worker, all-referee], cores: 10, shared: true}
viewers: {fetch_all: true}
sweep: {key: channels.main.count, from: 3, to: 36}
