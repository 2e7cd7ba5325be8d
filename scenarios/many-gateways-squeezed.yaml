# many-gateways, with so many busy loops on the ledger's core that it fails, just as the cheats are caught.
# Ten seconds after they end, every segment must be whole again. One core misses that, and two come close: see the journal's many-gateways.md.
extends: many-gateways.yaml
duration_s: 70
cpus:
  ledger: {hogs: {count: 30, at_s: 20, for_s: 20}}
targets:
  incomplete: {max: 0, from_s: 50}
  wait_over_floor.p999: null
  failed: {field: incomplete, min: 1, until_s: 40}
  ledger.convict_calls_per_cheat: null
