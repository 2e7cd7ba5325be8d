# How many channels with on_demand stay whole on the cores of real-video-capacity-large. Their audiences are a sample of
# 6,000 channels with 25 viewers each on average, by Zipf's law. Whole means that every watched rung had its own picture.
extends: real-video-capacity-large.yaml
settings: {on_demand: true}
video: {load: 2.2}
viewers:
  platform: {channels: 6000, mean_viewers: 25}
targets:
  video.whole_over_fit: null
  video.whole_over_real_time: {min: 1.6}
  source_copies: null
