# Parts with every job checked, as a low-latency channel has by default. Cheats come back under new keys, and workers and a gateway die.
extends: calm.yaml
duration_s: 30
network:
  rules: {probation_jobs: 0}
settings: {low_latency_share: 1, check_percent: 100}
workers:
  normal: {count: 6}
  sometimes: {strategy: wrong, share: 0.3, new_keys: 5, operators: 1}
  baiting: {strategy: bait, share: 0.3, new_keys: 5, operators: 1}
faults:
  gateway: {do: [kill], on: [gateway-1], at_s: 16, for_s: 4}
  dead: {do: [kill], on: [worker], at_s: 5, every_s: 9, for_s: 2}
targets:
  incomplete: null
  cheats.honest_convicted: {max: 0}
  cheats.caught: {min: 1}
  cheats.bad_published: {max: 0}
