# Smoke, beside broadcasters that stall, stop, vanish, resend, sign other bytes and send what no worker can read.
extends: smoke.yaml
network: {gateways: 3}
channels:
  main: {count: 60}
  stalling: {count: 10, stall_at_s: {min: 0, max: 6}, stall_for_s: {min: 1, max: 11}, stall_every_s: 14}
  vanishing: {count: 10, vanish: true, life_s: {min: 6, max: 14}, away_s: {min: 1, max: 10}}
  stopping: {count: 10, stop_share: 0.2, missign_share: 0.2}
  whole: {count: 5, send: whole}
  resending: {count: 10, resend_share: 0.5, resend_after_s: {min: 0, max: 8}}
  poisonous: {count: 10, poison_share: 0.5}
viewers: {count: 100, skew: 0}
targets:
  incomplete: {max: 0, channels: main}
  players.stalls: {max: 0, channels: main}
  whole-is-listed: {field: incomplete, max: 0, channels: whole}
  resends-are-whole: {field: incomplete, max: 0, channels: resending}
  resends-are-free: {field: pay_ratio, max: 1.2, channels: resending}
  mishaps.contradicted: {max: 0}
  # No gateway knows of a held segment, so one that is held for over 6 s becomes a gap only when it arrives.
  excused.P2: null
  allowances.gap_unopened.share: {max: 0.02}
  allowances.gap_in_transit.share: {max: 0.005}
  allowances.listing_in_transit.cases: {max: 0}
