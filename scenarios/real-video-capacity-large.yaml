# The same on workers of 3, 4, 5 and 8 cores. For 24 cores.
extends: real-video-capacity.yaml
network: {referee_slots: 6}
workers:
  large: {slots: 5, operators: 1}
  largest: {slots: 8, operators: 1}
cpus:
  medium: {on: [workers.medium]}
  large: {on: [workers.large], cores: 5}
  largest: {on: [workers.largest, all-referee], cores: 8, shared: true}
