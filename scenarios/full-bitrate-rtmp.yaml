# `full-bitrate` as broadcasters send it: real H.264 over RTMP, with simulated workers. For 8 cores.
# The run keeps every source, about 5 GB, until it ends.
warmup_s: 31 # Long enough for the gateways' memory to fill.
duration_s: 30
settle_s: 0
scratch: /dev/shm
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30}
gateway: {memory_mb: 32768} # A gateway sets aside room for four copies of each source, which the builtin engine could return.
video: {transcode: false, remake_share: 0, reference: false}
accounts:
  main: {count: 20}
channels:
  main: {count: 100, video: 720p30, kbps: 5700, protocol: rtmp, arrive_s: {min: -30, max: -26}}
workers:
  normal: {count: 16}
viewers: {fetch_all: true, oldest_share: 0}
targets:
  incomplete: {max: 0}
