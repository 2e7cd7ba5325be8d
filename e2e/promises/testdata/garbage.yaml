# Cheats turn to garbage once every gateway trusts them, so that only the structural check stands in the way.
extends: base.yaml
network: {rules: {probation_jobs: 1}}
workers:
  garbage: {count: 5, strategy: garbage, after_jobs: 20, slots: 12, operators: 5}
