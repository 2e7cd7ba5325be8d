# One of four playlist groups has no quorum for 60 s.
extends: outage-money.yaml
duration_s: 110
faults:
  ledger: {raft_group: 2, for_s: 60}
