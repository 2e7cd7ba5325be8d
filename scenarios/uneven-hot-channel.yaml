# One channel has half of the viewers, and more by its rank.
extends: uneven.yaml
viewers: {count: 10000, hot_share: 0.5}
