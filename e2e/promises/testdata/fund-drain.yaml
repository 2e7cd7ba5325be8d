extends: ../../../scenarios/fund-drain.yaml
duration_s: 16
targets:
  allowances.charge_unknown.cases: {max: 30}
