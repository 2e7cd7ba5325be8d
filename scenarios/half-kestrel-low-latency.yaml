# Half of Kestrel, held to the same targets, with a third of its channels made and committed in parts.
extends: half-kestrel.yaml
settings: {low_latency_share: 0.3334}
