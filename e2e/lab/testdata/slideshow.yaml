extends: small.yaml
duration_s: 8
channels:
  main: {bytes: 800}
