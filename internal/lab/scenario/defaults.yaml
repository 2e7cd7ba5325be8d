# Every scenario starts from these values. Times are in seconds from the end of the warm-up.
# A "dist" is a number, {min: A, max: B} (uniform) or {median: M, sigma: S} (lognormal).

seed: 1            # Fixes the workload, and never the system's keys or coins.
warmup_s: 10       # Audited, but left out of the figures.
duration_s: 30
settle_s: 120      # The longest wait, after the load, for draws and redemptions.
window_s: 5        # The report also gives waits for each window of this length.
cpu_floor: false   # Measure the least CPU that a gateway could spend on a segment's bytes.
scratch: ""        # A folder for workers' disks, and for the record until the end, off the ledger's disk.
workers_per_process: 10  # Of the honest simulated ones that no fault, link or CPU budget names, if all sources are small.
merged_segments: 40000   # With several hosts, the most segments whose events are kept: about 1 kB each.

network:
  gateways: 3
  ingests: 0             # With any, RTMP and SRT encoders connect to these, and not to gateways.
  ledgers: 3
  cells: 0               # On nodes of their own. Cell 1 has the first gateways, referees and recorders, and so on. A channel is in its entry gateway's.
  cell_nodes: 3          # Of each, named cell-1-1 and so on.
  playlist_groups: 4
  referees: 1
  referee_slots: 64
  recorders: 0     # With any, every channel is recorded.
  store: folder    # Theirs. s3 needs minio on PATH.
  gateway_cores: 0 # Each gateway's GOMAXPROCS, for gateways that share a machine. 0 is all of its cores.
  local_audience: false # Each broadcaster and viewer is beside the gateway that it dials, and the observer in the channel's site.
  mtu: 1500        # The largest packet, where links are shaped. Fast links need 9000, or the lab falls behind.
  congestion: ""   # TCP's algorithm, such as cubic, which is Linux's default. Empty leaves it to the machine.
  fund: 1000000000 # What the network's fund begins with.
  rules: {}        # Fields of the ledger's rules, such as round_ms and book_rounds.

gateway: {}        # Goes into the gateway section of each gateway's config.
ledger: {}         # Likewise.

# Of every channel, as `tombola channel set` takes them. A probe follows each rendition that they add.
settings:
  check_percent: 5
  source_rendition: false
  low_latency_share: 0     # This share of the channels is shown in parts, and their viewers play those.
  on_demand: false         # The observer then follows only the lowest rung, and those that have viewers.
  audio_rendition: false   # Filler has no audio, so only real video lists it.

service:
  ms: [400, 250, 150, 100]   # The median CPU time for each rendition of two seconds, at cost 1 and speed 1.
  sigma: 0.1
  slow_share: 0              # This share of jobs takes slow_factor times as long.
  slow_factor: 5
  starved: false             # Those jobs get less CPU, in place of needing more.

# For channels with video. Their workers run ffmpeg, and so have no service times.
video:
  clip_segments: 4     # The length of the clip that a channel plays in a loop.
  remake_share: 0.03   # Of the listed segments, whose outputs the audit makes again and decodes.
  load: 0              # Above 0, `run` scales the groups of channels to this many times what plain ffmpeg fits on the workers' cores.
  transcode: true      # With false, simulated workers pass on each rendition's share of the bytes, as a load for gateways.
  reference: true      # After the load, measure ffmpeg alone on the workers' cores.

operators: {count: 10, skew: 1}   # Workers are shared out by Zipf's law.

viewers:
  count: 0           # Each is a player, with a probe beside it for the audit.
  skew: 1.2          # Zipf, over channels.
  hot_share: 0       # This share watches the first channel, whatever the skew.
  proof_share: 0.05  # Of the segments that a probe fetches. A player gets all, and records this share.
  oldest_share: 0.1  # Of a probe's reloads, after which it also fetches the oldest entry.
  fetch_all: false   # Add a probe for each rendition of each channel.
  by_channel: false  # Probes ask one gateway for each channel while it answers, as a CDN that hashes the channel does.
  crowd: 0           # More players, of the first channel's top rendition. They are only a load: the audit does not see them.
  crowd_from_s: 0    # They come within four segments from then.
  private_channels: 0  # So many of the first channels turn private and public again and again, while an intruder asks for their video.
  # With any channels, the scenario's are a sample of so many, with the same skew. Each rung that is watched there gets a probe.
  platform: {channels: 0, mean_viewers: 25, rung_shares: [0.7, 0.15, 0.1, 0.05]}

observer:
  wake_at_s: null    # dist; with on_demand, it follows every rung from then, and so wakes them.
  scatter: false     # Follow a channel's renditions through four gateways, not through one.
  redial_s: 0        # Hang up this often while a segment is overdue, and dial the next gateway. 0 is as patient as a player.

# Leaves every process of the run only this many cores, for a while. It is no node's fault, so the audit excuses nothing for it.
squeeze: {cores: 0, at_s: 10, for_s: 10}

# For tombola-lab sweep. A run ignores it.
sweep:
  key: ""                  # The load: a key that takes a whole number, such as channels.main.count.
  from: 0                  # Its first value,
  to: 0                    # and the largest at which to look for the knee.
  step: 1.44               # Multiplies the load until it is not listed whole.
  precision: 1.1           # The search ends when a load within this factor of the knee has failed.
  incomplete_share: 0.001  # A run with no more than this share of incomplete segments is whole.
  over: [1.2, 1.5, 2, 3]   # The multiples of the knee to run afterwards.
  grace_s: 90              # A run is stopped this long after its warm-up, load and settle_s.

# The next sections hold named groups. "*" gives the defaults of a group, and null removes one.

accounts:
  "*":
    count: 1
    skew: 1.1          # Zipf, of channels over accounts.
    deposit_s: 100000  # Enough for the account's channels for this long, at the default rate.
    reserve_s: 10000
    rate_cap: 0        # 0 is the ledger's default.
    top_ups: []        # Each has at_s, deposit_s and reserve_s.

channels:
  "*":
    count: 1
    accounts: main           # The group of accounts that owns them.
    arrive_s: null           # dist; by default spread over the first two thirds of the warm-up.
    life_s: null             # dist; the length of a broadcast, by default to the end.
    away_s: null             # dist; the pause before the next broadcast, by default for good.
    leave_s: null            # dist; when the channel stops for good.
    suspend_at_s: null       # dist; when staff suspend it. Its broadcaster keeps trying.
    phase: {min: 0, max: 1}  # dist; when segments end, as a share of their length.
    bytes: {median: 8192, sigma: 0.3}   # dist, drawn for each segment.
    segment_ms: 2000         # dist
    cost: 1                  # dist; multiplies service times.
    gateways: []             # Numbers of the entry gateways, from 1; by default all.
    send: frames             # Filler leaves frame by frame, or whole.
    external: false          # Another program sends to them. The audit skips them, so give them accounts of their own.
    keep_sources: false      # Offer the source of each segment of filler that is not listed, and audit those. It needs recorders.
    video: ""                # Such as 720p30: real H.264 and AAC in place of filler. For all groups or none.
    kbps: 4000               # Of that video.
    protocol: rtmp           # Or srt, publisher or upload.
    footage: ""              # A video file to encode, in place of the lab's own grain.
    stall_at_s: null         # dist; when the uplink stalls. What falls due meanwhile is sent at its end.
    stall_for_s: 5           # dist
    stall_every_s: null      # dist; repeats, from start to start.
    vanish: false            # Each broadcast stops inside a segment, with no end and no closed connection.
    resend_share: 0          # Of the answered segments, which are sent again, to any gateway,
    resend_after_s: 1        # this long after the answer (dist).
    poison_share: 0          # Of the segments, on which every worker's engine fails.
    stop_share: 0            # Of the segments, which stop half-way and have no trailer. The broadcast goes on.
    missign_share: 0         # Of the segments, whose trailer signs other bytes than were sent.

workers:
  "*":
    count: 1
    slots: 6           # dist; the cores that it offers.
    cores: null        # dist; simulated cores that its jobs share. By default, one for each slot.
    speed: 1           # dist; divides service times.
    round_trip_ms: 0   # dist; half is added each way, on top of any in links.
    rate: 0            # dist; 0 is the ledger's default.
    operators: 0       # Above 0, the group has this many operators to itself.
    cell: 0            # With 0, the group is dealt among the cells. Each cell has operators of its own.
    strategy: honest
    owns: ""           # The group of accounts for which the strategy drain makes gaps.
    share: 1           # How often a cheat takes its chance.
    from_s: null       # dist; a cheat is honest until then,
    after_jobs: 0      # and for this many jobs.
    until_s: null      # dist; it is honest again from then.
    ramp_s: null       # dist; its share rises from 0 over this long, from from_s or the start of the warm-up.
    rendition: ""      # Such as 720p: the only one that it cheats on.
    new_keys: 0        # How often a cheat comes back under a new key after a ban.

faults:
  "*":
    do: [kill]      # One is drawn: kill, stop, pause, cut-off, cut, wipe, old-disk, wrong-clock, mute-group, hide-money,
                    # or lose-cell, which kills a cell's nodes for good and has staff empty it after for_s.
    on: [gateway]   # One is drawn: a node's name; a role, for any one of its nodes; all-ROLE;
                    # operator-N, for all of its workers; workers.GROUP; sites.NAME; money-leader;
                    # cell-N, for its own nodes; all-in-cell-N, for those and all that serve it;
                    # store, which takes kill, slow (8 s for each write) and errors (half of all requests).
    from: []        # The other side of a cut: all of these. Written like on, and may name the audience.
    direction: both # Of a cut. With out, only what on sends is lost; with in, only what it is sent.
    at_s: 0
    for_s: 5        # dist
    every_s: null   # dist; repeats, from start to start.
    gap_s: null     # dist; repeats, from the end of one to the start of the next.
    in_turn_s: 0    # Above 0, the nodes are hit one after another, this far apart.
    until_s: null   # No fault of the series ends later. By default, the end of the load.
    skew_s: {min: -86400, max: 86400}   # dist; the error of a wrong clock.
    raft_group: 0   # The one that mute-group hits: 0 is the money group, and the playlist groups follow.

# Gives each node a connection that all of its traffic shares.
links:
  "*":
    on: []            # All of these: a node's name, all-ROLE, operator-N, workers.GROUP.
    up_mbit_s: 0      # dist; what the node can send. 0 is no limit.
    down_mbit_s: 0    # dist; what it can be sent.
    rates_from_s: 0   # If above 0, the link has no limit until then.
    round_trip_ms: 0  # dist; half is added each way.
    queue_ms: 50      # A packet that would wait longer for the link is dropped.
    loss_percent: 0   # dist; of the packets each way, lost at random.

# Puts nodes away from the audience, and from all nodes that are in no site.
sites:
  "*":
    on: []            # As in links.
    share: 0          # The site also has this share of the gateways, workers and referees.
    round_trip_ms: 0  # To anywhere outside the site. Between two sites, the larger counts. With 0 it is only for faults.
    zones: 0          # Its nodes name so many zones in their settings, SITE-1 and so on. With 0 they name none.
    region: ""        # The region that they name with those. Empty is the site's name.

# Pins nodes to cores. Everything else, the lab included, runs on the cores that are left.
cpus:
  "*":
    on: []          # As in links.
    cores: 1        # For each node,
    shared: false   # or for all of them together.
    hogs: {count: 0, at_s: 0, for_s: 0}   # Busy loops on those cores. They are no node's fault, so the audit excuses nothing for them.

# The key is a field of the report, such as wait_ms.p999. The value has min, max or below.
# With channels (a group), from_s or until_s, it covers only those segments. With field, the key is just a name.
targets:
