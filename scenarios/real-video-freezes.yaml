# Real video with one worker after another frozen, for 20 cores. The load is 75% of the capacity target, which is 1.1 times what
# fits as continuous ladders on a recent ffmpeg.
extends: real-video-steady.yaml
duration_s: 90
video: {load: 0.83}
channels:
  main: {count: 10}
workers:
  normal: {count: 8, slots: 2}
operators: {count: 8}
cpus:
  fleet: {cores: 16}
faults:
  freezes: {do: [pause], on: [worker], at_s: 2, every_s: {min: 4, max: 6}, for_s: 3}
targets:
  incomplete: {max: 0}
  video.groups.main.wait_over_floor.p99: {max: 1.25}
