# Real encoders' streams and real ffmpeg workers, for a machine of 20 cores. First one channel of each format at a time,
# by each protocol, for the waits. Then more and more 720p30, in steps of one window, for the capacity.
warmup_s: 12
duration_s: 132
window_s: 12
network:
  referee_slots: 8
  rules: {round_ms: 1000, book_rounds: 30, probation_jobs: 4}
accounts:
  main: {count: 4}
channels:
  "*": {video: 720p30, kbps: 4000}
  720p30-rtmp: {arrive_s: -10, leave_s: 24}
  1080p60-rtmp: {arrive_s: -10, leave_s: 24, video: 1080p60, kbps: 8000}
  720p30-srt: {arrive_s: 24, leave_s: 36, protocol: srt}
  1080p60-srt: {arrive_s: 24, leave_s: 36, protocol: srt, video: 1080p60, kbps: 8000}
  720p30-publisher: {arrive_s: 36, leave_s: 48, protocol: publisher}
  1080p60-publisher: {arrive_s: 36, leave_s: 48, protocol: publisher, video: 1080p60, kbps: 8000}
  720p30-upload: {arrive_s: 48, leave_s: 60, protocol: upload}
  1080p60-upload: {arrive_s: 48, leave_s: 60, protocol: upload, video: 1080p60, kbps: 8000}
  ramp-1: {arrive_s: 60, count: 4}
  ramp-2: {arrive_s: 72, count: 2}
  ramp-3: {arrive_s: 84, count: 2}
  ramp-4: {arrive_s: 96, count: 3}
  ramp-5: {arrive_s: 108, count: 4}
  ramp-6: {arrive_s: 120, count: 4}
operators: {count: 4}
workers:
  normal: {count: 4, slots: 4}   # Each has its share of the cores, as in `tombola dev`.
cpus:
  fleet: {on: [all-worker, all-referee], cores: 16, shared: true}
viewers: {fetch_all: true, proof_share: 0.25}
targets:
  video.groups.720p30-rtmp.wait_over_floor.p50: {max: 0.4}
  video.groups.1080p60-rtmp.wait_over_floor.p50: {max: 0.4}
  video.whole_over_fit: {min: 0.75}
  source_copies: {max: 1.35}
