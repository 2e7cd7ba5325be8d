# Channels come and go. Set duration_s=1800 and read rss_mb to see whether memory stays flat.
extends: uneven.yaml
channels:
  main: {count: 3000, life_s: {min: 6, max: 40}, away_s: {min: 3, max: 20}}
