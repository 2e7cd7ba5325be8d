# The lower renditions, and their checks, are in before their segment can be listed.
extends: base.yaml
service: {ms: [1200, 250, 150, 100]}
