# Every worker is down for a while, so segments become gaps, and their broadcasters offer the sources to be kept.
extends: base.yaml
duration_s: 24
settle_s: 10
network: {recorders: 2}
channels:
  main: {count: 8, keep_sources: true}
faults:
  outage: {do: [kill], on: [workers.normal], at_s: 3, for_s: 10}
targets:
  allowances.check_interrupted.share: {max: 0.1}
  allowances.result_lost.share: {max: 0.05}
  allowances.result_late.share: {max: 0.04}
  allowances.bought_after_loss.share: {max: 0.05}
