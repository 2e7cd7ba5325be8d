# The same on workers of 3, 4, 5 and 8 cores. For 24 cores, and ffmpeg 7 or later.
extends: real-video-capacity.yaml
network: {referee_slots: 6}
workers:
  large: {slots: 5, operators: 1}
  largest: {slots: 8, operators: 1}
cpus:
  medium: {on: [workers.medium]}
  large: {on: [workers.large], cores: 5}
  largest: {on: [workers.largest, all-referee], cores: 8, shared: true}
targets:
  video.whole_over_fit: {min: 1.2}
  video.whole_over_real_time: {min: 1}
  video.admitted_channels_whole: {min: 0.95}
