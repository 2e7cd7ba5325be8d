# Each half of the workers pools all that it sees, and marks the jobs that look unchecked: one by tickets, and one by the
# timing of chunks. They never cheat, so none is banned. Strangers should still have run 3.1% of those jobs: the 5% that
# are checked, less the 8 in 17 checks that go to the group itself, plus the referee's 0.5%.
extends: smoke.yaml
duration_s: 60
settle_s: 0
network:
  rules: {probation_jobs: 0}
accounts:
  main: {count: 1}
operators: {count: 9}
workers:
  # With too little credit, declines scramble the offsets that the guessers read.
  "*": {slots: 24, cores: 6}
  normal: null
  timing: {count: 9, strategy: timing, share: 0, operators: 9}
  guessing: {count: 9, strategy: guess, share: 0, operators: 9}
viewers: {count: 0}
targets:
  incomplete: null
  cheats.strategies.guessing.sample.guessed: {min: 800}
  cheats.strategies.guessing.sample.high: {min: 0.031}
  cheats.strategies.timing.sample.guessed: {min: 800}
  cheats.strategies.timing.sample.high: {min: 0.031}
