# base, with every channel recorded. Its waits should be those of base.
extends: base.yaml
network: {recorders: 2}
