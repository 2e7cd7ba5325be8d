# Encoders send through an ingest process while every gateway restarts in turn. Then one dies, and then the ledger has no quorum.
warmup_s: 2
duration_s: 40
network:
  ingests: 1
  rules: {round_ms: 500, book_rounds: 30, probation_jobs: 0}
video: {clip_segments: 2, transcode: false, remake_share: 0, reference: false}
accounts:
  main: {count: 2}
channels:
  "*": {video: 720p10, kbps: 200, arrive_s: {min: -2, max: 0}}
  rtmp: {count: 6, protocol: rtmp}
  srt: {count: 3, protocol: srt}
operators: {count: 3}
workers:
  normal: {count: 6}
viewers: {fetch_all: true}
faults:
  gateways: {do: [stop], on: [all-gateway], at_s: 3, for_s: 0, in_turn_s: 4}
  leader: {do: [stop], on: [money-leader], at_s: 5, for_s: 0}
  death: {do: [kill], on: [gateway-1], at_s: 20, for_s: 2}
  outage: {do: [pause], on: [ledger-1], at_s: 26, for_s: 8}
  of_a_second: {do: [pause], on: [ledger-2], at_s: 26, for_s: 8}
