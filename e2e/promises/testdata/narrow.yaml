# Workers have about two thirds of the uplink that their outputs need, so results queue behind each other.
extends: base.yaml
# Its books are short, so their draws must wait for voids that the full links hold up.
settle_s: 20
channels:
  main: {bytes: 300000}
viewers: {count: 4}
links:
  workers: {on: [all-worker], up_mbit_s: 2.5}
targets:
  allowances.result_lost.share: {max: 0.02}
  allowances.result_late.share: {max: 0.08}
  allowances.bought_as_check.share: {max: 0.1}
  allowances.bought_after_loss.share: {max: 0.1}
