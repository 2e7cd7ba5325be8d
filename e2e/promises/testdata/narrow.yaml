# Workers have about two thirds of the uplink that their outputs need, so results queue behind each other.
extends: base.yaml
channels:
  main: {bytes: 300000}
viewers: {count: 4}
links:
  workers: {on: [all-worker], up_mbit_s: 2.5}
