# Cheats turn while the referee cannot reach a healthy ledger, for well over 10 s.
extends: base.yaml
duration_s: 18
workers:
  turncoats: {count: 2, strategy: wrong, from_s: 1, slots: 12, operators: 2}
  # Those are caught only if the sample finds them. These are caught at their first job.
  clumsy: {count: 2, strategy: garbage, from_s: 1, slots: 12, operators: 2}
faults:
  cut: {do: [cut], on: [all-referee], from: [all-ledger], at_s: 0, for_s: 17}
