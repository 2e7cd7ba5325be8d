# One account has half of the channels.
extends: uneven.yaml
accounts:
  big: {count: 1}
channels:
  main: {count: 1000}
  big: {count: 1000, accounts: big}
