# A third of the jobs are checked, and one run in ten is so slow that its parts outlast their hold.
# A part shown too early is seen only if a viewer fetches it, so there is a viewer for each rendition of each channel.
extends: base.yaml
duration_s: 24
settle_s: 0
network:
  rules: {probation_jobs: 0}
settings: {low_latency_share: 1, check_percent: 33}
service: {slow_share: 0.1, slow_factor: 30, starved: true}
viewers: {count: 64}
targets:
  allowances.win_pending.cases: null
  allowances.result_late.share: null
  allowances.check_interrupted.share: null
  allowances.bought_as_check.share: null
  allowances.bought_after_loss.share: null
