# `upgrade` with ingest processes, and with eight channels that the lab leaves to real ffmpeg encoders and viewers.
# `go test ./e2e -v -run FFmpegStaysOnAirThroughAnUpgrade -upgrade-scale 1` runs it all.
extends: upgrade.yaml
duration_s: 110
network: {ingests: 3}
accounts:
  ffmpeg: {count: 1}
channels:
  ffmpeg: {count: 8, accounts: ffmpeg, external: true}
