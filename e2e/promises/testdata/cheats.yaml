# The run goes on for well over 10 s after the first conviction.
extends: base.yaml
duration_s: 20
channels:
  whole: {count: 2, send: whole}
workers:
  wrong: {count: 2, strategy: wrong, slots: 12, operators: 2}
  garbage: {count: 3, strategy: garbage, after_jobs: 25, slots: 12, operators: 3}
