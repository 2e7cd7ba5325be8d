# Small pictures by each protocol, with a frozen worker. Fits two cores.
warmup_s: 0
duration_s: 12
window_s: 6
network:
  gateways: 2
  referee_slots: 4
  rules: {round_ms: 500, book_rounds: 30, probation_jobs: 1}
video: {clip_segments: 2, remake_share: 0.3}
settings: {source_rendition: true, audio_rendition: true}
accounts:
  main: {count: 2}
channels:
  "*": {video: 144p10, kbps: 200}
  rtmp: {protocol: rtmp, arrive_s: 0, leave_s: 6}
  srt: {protocol: srt, arrive_s: 0, leave_s: 6}
  publisher: {protocol: publisher, arrive_s: 6}
  # Only this picture is large enough to need a job for every rung.
  upload: {protocol: upload, arrive_s: 6, video: 720p10}
operators: {count: 3}
workers:
  normal: {count: 3, slots: 8}
viewers: {fetch_all: true, proof_share: 1}
faults:
  freeze: {do: [pause], on: [worker], at_s: 7, for_s: 2}
targets:
  incomplete: {max: 0}
