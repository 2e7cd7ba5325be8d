# Every worker is down for a while, so segments become gaps, and their broadcasters offer the sources to be kept.
extends: base.yaml
duration_s: 24
settle_s: 10
network: {recorders: 2}
channels:
  main: {count: 8, keep_sources: true}
faults:
  outage: {do: [kill], on: [workers.normal], at_s: 3, for_s: 10}
