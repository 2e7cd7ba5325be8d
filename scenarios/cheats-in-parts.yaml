# Every channel is shown in parts, and cheats of each kind that parts could help come back under new keys. Fits three cores.
warmup_s: 6
duration_s: 180
network:
  gateways: 2
  rules: {round_ms: 1000, book_rounds: 30, probation_jobs: 0}
settings: {low_latency_share: 1}
accounts:
  main: {count: 10}
channels:
  main: {count: 80}
operators: {count: 12}
workers:
  normal: {count: 20}
  watching: {strategy: watch, share: 0.5, new_keys: 20, operators: 1}
  delaying: {strategy: delay, share: 0.5, new_keys: 20, operators: 1}
  baiting: {strategy: bait, share: 0.1, new_keys: 20, operators: 1}
  probing: {strategy: probe, share: 0.1, new_keys: 5, operators: 1}
  bluffing: {strategy: bluff, after_jobs: 40, new_keys: 5, operators: 1}
  garbage: {strategy: garbage, after_jobs: 40, new_keys: 5, operators: 1}
  replay: {strategy: replay, after_jobs: 40, operators: 1}
  oversized: {strategy: oversized, after_jobs: 40, operators: 1}
  idle: {strategy: idle, after_jobs: 40, operators: 1}
  endless: {strategy: endless, after_jobs: 40, operators: 1}
  framing: {strategy: second-copy, after_jobs: 40, new_keys: 5, operators: 1}
viewers: {count: 80, skew: 0, oldest_share: 1}
targets:
  cheats.honest_convicted: {max: 0}
  cheats.max_ban_ms: {max: 1000}
  cheats.malformed_published: {max: 0}
  cheats.bad_per_cheat: {max: 35}
  cheats.signers_net_gain: {below: 0}
  cheats.withholders_pay_share: {below: 0.01}
