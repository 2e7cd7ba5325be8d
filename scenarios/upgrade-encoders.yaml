# `upgrade-kills` with RTMP and SRT encoders, whose ingest processes stay on the earlier release. It needs --next.
extends: upgrade-kills.yaml
network: {ingests: 2}
video: {clip_segments: 2, transcode: false, remake_share: 0, reference: false}
channels:
  "*": {video: 720p10, kbps: 200}
  main: {count: 20, protocol: rtmp}
  srt: {count: 6, protocol: srt}
