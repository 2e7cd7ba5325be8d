# With whole segments they are in a second before. When streamed, all renditions end within the audit's margin.
extends: slow-top.yaml
channels:
  main: {send: whole}
