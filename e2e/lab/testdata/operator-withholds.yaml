extends: small.yaml
channels:
  main: {count: 60}
workers:
  normal: {count: 9}
  favourite: {count: 3, operators: 1, speed: 1.5, strategy: idle, from_s: 2}
