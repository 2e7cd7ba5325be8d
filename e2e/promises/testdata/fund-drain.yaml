extends: ../../../scenarios/fund-drain.yaml
duration_s: 16
