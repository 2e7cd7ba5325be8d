# What recorders take for channels whose renditions add up to about 6 Mbit/s. It writes 3 GB.
extends: real-size-base.yaml
warmup_s: 15
duration_s: 50
network: {gateways: 2, recorders: 2}
viewers: {count: 0}
