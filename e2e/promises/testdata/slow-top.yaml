# The lower renditions, and their checks, are in a second before their segment can be listed.
# That needs whole segments: when they are streamed, all renditions end within the audit's margin.
extends: base.yaml
service: {ms: [1200, 250, 150, 100]}
channels:
  main: {send: whole}
