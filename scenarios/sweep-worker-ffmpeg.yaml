# A short sweep of 720p30 on ten cores of real ffmpeg workers. For 12 cores.
extends: real-video-steady.yaml
warmup_s: 6
duration_s: 14
window_s: 7
settle_s: 0
video: {reference: false, remake_share: 0}
sweep: {from: 4}
