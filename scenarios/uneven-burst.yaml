# Half of the channels start within one second.
extends: uneven.yaml
channels:
  main: {count: 1000}
  burst: {count: 1000, arrive_s: {min: 20, max: 21}}
