# Two workers return wrong outputs.
extends: calm.yaml
workers:
  always: {count: 1, strategy: wrong}
  garbage: {count: 1, strategy: garbage}
targets:
  cheats.honest_convicted: {max: 0}
  cheats.caught: {min: 1}
  cheats.malformed_published: {max: 0}
