# Keeping the second copy of a segment's bytes

Replaced in part by [the early copy](early-copy.md).

## The problem

A listed segment must outlive any one gateway, so its copy sits on the path to every listing. Whatever a bad peer
costs that copy goes straight into the tail, and at full bitrate the copy is a third of the bytes that a gateway moves.

## What was built

- One frame and one answer for a whole segment, on a link that is dialled ahead of need.
- The second holder is the first usable gateway in the channel's rendezvous order. Repairs and drains use the same order,
  so a reader who finds both named holders gone asks the first four others. The ledger is never written again.
- A copy's partner is named by a random number that each store draws at start and sends in its greeting. Death,
  restart and silence are then one case: that number is not among the links that answer. The run key from the ledger
  only prompts a new link.
- A peer is avoided while it owes an answer and has been silent for 200 ms plus its round trip. Its late answer still counts.

Not built, so not measured: a fixed buddy for each gateway (a reader could not find repaired copies without knowing the
buddy's buddy at the time), and writing new holders to the playlist (a write for each segment, just after a failure).

## Measurements

Four stores in one process, with a delay line in front of each link port; one run each. The line has no TCP slow start.
Five copies, then the usual second holder stops reading.

| Round trip, rate, segment | Usual copy | First after the pause | Second | Two copies again after |
|---|---|---|---|---|
| Loopback, 10 KB | 0.5 to 1.5 ms | 201 ms | 0.2 ms | 0.7 s |
| 100 ms, 1 Gbit/s, 10 KB | 102 ms | 405 ms | 102 ms | 0.8 s |
| 100 ms, 1 Gbit/s, 1.4 MB | 117 ms | 427 ms | 117 ms | 0.7 s |
| 200 ms, 1 Gbit/s, 1.4 MB | 217 ms | 694 ms | 217 ms | 1.3 s |
| 100 ms, 25 Mbit/s, 1.4 MB | 555 ms | 861 ms | 1,347 ms | 2.2 s |

**Silence alone is not enough.** Without the pulse that a receiver sends every 50 ms during a long copy, the 25 Mbit/s
line made 10 copies of 5 segments: it doubled the traffic on the one link that could least take it. With it, 5.

**A wrong guess: that 32 repairs at once was a safe bound.** On that line, a new segment queued behind them for 2,692 ms.
The bound is now 4 MiB in flight, which gave the 1,347 ms above, and lets 256 small segments go at once.

CPU of both ends together, on one core of a shared AMD EPYC (`go test ./internal/gateway/segmentstore -run '^$' -bench Hold -cpu 1`):

| Option | 10 KB | 1.4 MB | Kept |
|---|---|---|---|
| As built | 27 to 31 µs | 1.28 to 1.74 ms | Yes |
| The receiver hashes again | 36 to 38 µs | 1.56 to 1.70 ms, beside 1.54 as built | No: the sender is a gateway and TLS covers the way |
| TLS records gathered into 128 KiB writes | | 1.18 to 1.52 ms, beside 1.28 to 1.74 | No: within the noise |
| Pooled receive buffers | | Not built: clearing and returning memory is 5% of the profile | No: every reader would have to count references |

The profile at 1.4 MB is 39% system calls, 38% AES-GCM and 10% copying. Only moving fewer bytes would change much.

## Memory

RFC 8216 wants a removed segment to stay for the playlist's length plus its own. Keeping both copies that long would be
26.5 s each. Only the first holder does; the second drops its copy 2 s after `until`. At 300 segments of 10 KB a second,
that is 138 MB as the store counts it and 153 MB of heap, and a sweep takes 0.1 ms (`-bench Sweep`, when the first holder kept its copy for 28 s).
The price: a segment that has already left the playlist can die with one gateway.

## Full memory

With two gateways of 1,024 MB and 60 full-bitrate channels, nearly twice what they can hold, a gateway went on paying for segments that were
then not held: `pay_ratio` was 5.3 in two runs. Taking no work for a second after every peer had refused (`1e93bf5`) gave 3.2 and 3.3,
but listed 69 and 70 renditions a second, against 86 and 81, so it was taken out again.

Now a segment reserves the most that its renditions may weigh before it is opened or paid for. Each answer on a link says how full the peer is,
in a head that the first version ignores. A gateway counts on half of its own spare room, and a store's peers share a third of it.
A store stops its own segments at 31/32, before it stops copies, so that publishers move to the emptier gateway. New broadcasts stop at 13/16.

| On three cores | Build | `pay_ratio` | Renditions a second | Incomplete segments | Of which gaps |
|---|---|---|---|---|---|
| 30 channels, 512 MB, 54 s; three pairs, side by side | Before | 4.76, 4.79, 4.75 | 34.1, 35.0, 35.5 | 538, 538, 542 of 810 | 151, 143, 140 |
| | After | 1.08, 1.07, 1.06 | 35.6, 36.9, 35.9 | 354, 335, 343 | 288, 273, 296 |
| 60 channels, 1,024 MB, 60 s; one run each | Before | 5.50 | 64.7 | 930 of 1,800 | 656 |
| | After | 1.07 | 73.0 | 753 | 381 |

The old build's 86 and 81 were not reproduced on these cores, and the new build was not run where they were measured.
In the smaller scenario more segments are whole, but twice as many are gaps. Stopping at 15/16 listed 35.8 a second against the old build's 36.3 (one 30 s run each).

**A wrong guess: that peers could share half.** With three stores that all reserve at once, two can fill each other and leave the third no taker. A test found it.

**A segment that is still arriving** has no known size. Its first estimate came from the first frame, and the builtin engine's outputs follow the source's bytes.
Sources of 2 MiB then reserved a small part of their need: the 35th was transcoded, paid for, and could not be copied. The test missed it, because it sent whole segments.

| Estimate | Verdict |
|---|---|
| The first frame, times the frames to come | A keyframe of real video is many times the mean, so most of the room would be idle |
| Grow the reservation with each chunk | A steady channel would be refused halfway, after paying for half. A chunk's bound on audio is also twice the whole source |
| The channel's last segment, and admit it again at the trailer if it is over a quarter larger | Chosen. A steady channel is refused before it pays. One that jumps pays for that segment, and no copy fails |

Only the last was built. Room is now held for a segment's 2 s as well as for its wait.

Not solved: broadcasts that start together while memory is empty are all let in, and then share the gaps. A peer of the first version
is taken to have room, and a silent one to have what it last said.

## Where the copy goes, and how often bytes cross

Bytes on gateways' sockets for each byte of source, from the kernel's counters over 10 s. `kestrel-real-size` cut to 90 channels on six gateways, one run each.

| The CDN asks | Copy goes | Ingest | To and from workers | Between gateways, both ends | To viewers | In all |
|---|---|---|---|---|---|---|
| Any gateway | By the channel's order | 1.00 | 1.24 + 1.00 | 3.12 | 0.97 | 7.3 |
| | To the last reader | 1.00 | 1.25 + 1.00 | 3.12 | 0.96 | 7.3 |
| One gateway for each channel | By the channel's order | 1.01 | 1.24 + 1.01 | 3.27 | 0.99 | 7.5 |
| | **To the last reader** | 1.01 | 1.23 + 0.99 | 1.92 | 0.97 | **6.1** |

Two copies and one reader cannot take less than the last row, but for the sends to workers. A CDN that asks any gateway gains nothing. Only a redirect to a holder would help it,
and that was not built: a CDN passes redirects on to viewers, who then bypass it, and a popular channel's viewers would all land on two gateways.

A repair still follows the channel's order, since that is where a reader looks when both named holders are gone.

**Sites.** With two gateways in each of three sites 70 ms apart, four copies in five went to another site. The median from the last reply to the listing, at 1.5 MB, was 252 ms.
With the copy kept within 20 ms of the nearest peer it was 146, all but 6 of it the commit and the observer's own distance. The price is that a site's loss takes both copies of all
that it had listed, where it took a fifth. The promise covers one gateway, and players fetch a segment as soon as it is listed.

**Streaming the copy was not built.** As a bound, a trial build sent an eighth of the bytes before the listing, and the whole copy later. With 30 channels on three gateways, in one run each:

| Gateways' links | Last reply to listing, p50: whole | An eighth |
|---|---|---|
| 1 Gbit/s | 25.5 ms | 14.1 ms |
| 4 Gbit/s, the first while the machine was busier | 17.3 ms | 8.4 ms |

So it would save about 11 ms at 1 Gbit/s, which is the time of 1.4 MB, and should save 3 at 4 Gbit/s. It moves no fewer bytes, and more when an attempt is replaced. The second holder would
have to join the parts, and the gateway measures its link's speed by the time of a whole copy. It is worth building if gateways' links are slower than that.
