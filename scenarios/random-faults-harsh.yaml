# Random faults with more cheats, all ledger nodes out about twice a minute, and a second gateway paused or cut off.
extends: random-faults.yaml
duration_s: 120
workers:
  turncoats: {count: 4, strategy: wrong, from_s: {min: 0, max: 90}, new_keys: 6, after_jobs: 25}
faults:
  blackouts: {do: [kill, pause], at_s: 15, for_s: {min: 0, max: 7}, gap_s: {min: 15, max: 30}}
  more: {do: [pause, cut-off], on: [gateway], at_s: 10, for_s: {min: 1, max: 5}, gap_s: {min: 8, max: 16}}
