# Sending the second copy while its segment is made

Code: `internal/gateway/segmentstore/early.go` and `earlyserver.go`.

## The problem

On 155 machines, with 1.4 MB of renditions a segment, the stage "check, copy and commit" took 286 ms against a limit of 25, and the copy's mean was 218 ms.
The copy began only when the last output had been accepted, though workers had been sending that output for 2 s.
[An earlier estimate](second-copy.md#where-the-copy-goes-and-how-often-bytes-cross) put the gain at 11 ms, for an idle link of 1 Gbit/s. Links were neither idle nor that fast.

## The design

A link's reader gives each piece of output to the segment's `EarlyCopy`, which sends it on to the peer that the copy would go to. The peer sets it aside, where no fetch looks, and counts it as held memory.
When the outputs have been accepted, the sender compares them with what it has sent, byte for byte. For each that matches it sends only the rest, with the seal. Anything else is sent whole, as before.
So early bytes only shorten one message, and no decision rests on them. The listing still waits for the peer's yes to the whole segment.

| Question | Choice | Why not otherwise |
|---|---|---|
| Whose bytes? | For each rendition, whichever worker's come first at each offset | Following one attempt needs the scheduler's word, and loses the gain just when a worker is replaced. Honest outputs are the same bytes, so a check is not sent twice, and a rerun goes on where the first stopped. A cheat's bytes cost one rendition a whole copy |
| Who compares? | The sender, with the pieces that it has kept | The peer could hash, at about 0.4 ms on the critical path. It never hashed a copy, since its sender is a gateway. A checksum would not do, since a cheat chooses the bytes |
| When? | At half of the segment, at three quarters, and so on, while there are 32 KiB. After the source's end, at each 192 KiB | A message for each chunk is twice as many. Admission also measures the link by a copy's time, which needs a long first message. And an attempt that is lost in its first half has cost nothing |
| Through low latency's parts? | No. Both end in the same request, which leaves out what the peer has | A part is served, repaired and kept for 26 s, and has a seal of its own. An early byte must be none of those. A low-latency segment's outputs go only as parts, and its source, if it is kept, goes early to the same peer |
| Small segments? | A channel whose last segment was under 64 KiB has no early copy | Its one message is the same as before, byte for byte |
| A peer of version 8? | It is sent the whole copy | It would refuse the new kinds of frame, after they had crossed |
| When are they dropped? | At the sender's word, when the link ends, or 10 s after the last | |

A taker that falls silent is replaced at the next message, which is usually before the last byte. Nothing is sent early on a link whose oldest request has waited 200 ms.

A channel with a track for metadata has no early copy, since what is listed is not what workers send.

## What it gains

`copy-on-links` has 24 channels of 6 Mbit/s on four gateways of 400 Mbit/s, on four cores. Under 1.5% was stolen, and every audit was clean.

| | The copy's mean, ms | The wait: p50 | p99 | A gateway's peak MB |
|---|---|---|---|---|
| A whole copy | 63; 58 | 111; 111 | 196; 188 | 277; 292 |
| Early | 13; 11 | 59; 49 | 113; 108 | 290; 308 |

The first of each pair is the commit before against the first version. The second is one build, with and without it. A round trip there takes 4 ms.

One build with and without it, one run each:

| | The copy's mean, ms | The wait's p50 | Refused, of about 215 |
|---|---|---|---|
| Links of 220 Mbit/s, about two thirds full | 170 → 29 | 245 → 95 | 6 → 6 |
| Segments that are sent whole | 72 → 29 | 680 → 628 | 0 → 2 |

I did not trace those two refusals. An upload's first message is shorter than a stream's, so admission may take its link for slower than it is.

Against the commit before, one run each. `stutter-narrow` had a p99 of 203 ms against 236, and nothing incomplete. In `narrow-gateways`, whose links are too full, the median went from 538 to 327 ms, and incomplete segments from 37 to 32 of 280.
But one of those was a gap, and the slowest took 4.9 s against 2.7: admission sees shorter copies, and let more channels in.

On many machines, one run each. The later builds have other changes too, so only the copy's own time is this one's gain:

| `kestrel-peak` | The copy's mean, ms | The commit's | The wait: p50, p99, p99.9 |
|---|---|---|---|
| A tenth, on 20 machines: before | 31 | 15 | 90, 628, 1,800 |
| After | 11 | 14 | 60, 589, 1,530 |
| All, on 155, whose hosts stole 10%: `1dcd928f` | 218 | 74 | 700, ∞, ∞ |
| `cba58e02`, with 5% stolen | 18 | 27 | 92, 769, 1,440 |

In the tenth, 95% of the renditions' bytes went early. **It costs** four or five more messages for a large segment, and about 0.3 ms of copying and comparing at both ends together, by a profile. A gateway's CPU varied more than that between runs.

**What is left.** A gateway whose own machine stalls takes its taker for silent, and sends the early bytes again to another. At full size 0.1% of early bytes were not used, from all causes, and that is the size of the tail.
Replacing a taker only once another peer has answered meanwhile would tell the two apart. It was not tried, since only many machines show it.

## The hedge of copies is gone

[A copy or a fetch was repeated](hedged-copies.md) at a second peer after 70 ms of silence. That moved no percentile, and in `kestrel`, with no sick gateway, 2,000 to 10,000 requests went to a second peer in a run. It would now put a whole copy in place of a short one.
What is left is the older rule: the next peer is asked after 200 ms of silence. `stutter-gateway`, one run each, with 0.1% stolen:

| | p50, p99 and p99.9 until listed, ms | Second requests |
|---|---|---|
| With the hedge | 31.5, 58, 808 | 5 |
| Without | 32, 48, 783 | 4 |

A peer that freezes for under 200 ms is no longer passed over for 10 s afterwards.

## Every crossing of a gateway's link

For one segment of 1.5 MB with 1.4 MB of renditions, each fetched once through any gateway. The ratios are those of a tenth of `kestrel-peak` on 20 machines.

| Crossing | MB | Needed? |
|---|---|---|
| The source comes | 1.5 | Yes |
| It goes to a worker | 1.5 | Yes |
| It goes to a second worker, for a check | 0.28 | Yes. Each of four jobs has its own coin, so 18.5% of segments have a check. [One coin for all](full-bitrate.md) would let more wrong outputs past |
| It goes again, for hedges, reruns and referees | 0.13 | That is 1% of all. It was 0.38 in the overloaded run at full size |
| Outputs come, with those of checks | 1.52 | A check's receipt would do, but that changes the workers' protocol for 0.6% |
| The copy, at both ends | 2.8 | Yes. Early bytes that were not used were 0.05% of them |
| A fetch by the gateway that was asked, at both ends | 2.4 | Unless a cache asks one gateway for each channel |
| To the cache | 1.4 | Yes |
| Repairs, at both ends | 0.05 | 823 segments of 43,600, in a run in which a gateway was killed |
| **In all** | **11.6** | |

Those machines sent 6.0 times the sources' bytes, with their senders' and workers'. This table gives 6.0 too, so nothing large is hidden, and **about 2% serves nobody** while the network is not overloaded.
I had expected to find more. What was removed is waste that comes with trouble:

| Change | Before | After |
|---|---|---|
| Repairs stop when the other holder is back. In a test, a peer with 30 segments freezes for 2.5 s | 18 are copied again | 4 |
| The copy follows only a gateway that has fetched three segments in a row. In a test, 31 segments are fetched through any of 31 gateways | They go to 30 peers, each of which must then be pinged | To one |

Repairs still begin after 1.2 s of silence. A lost machine looks the same as a frozen one, and P9 allows 2 s.

## Small messages behind media

A commit has its own connection. A seal shares one with other segments' early bytes, and its answer with fetches. I did not give seals a second connection, on this estimate:
with [twelve neighbours](neighbours.md), one link carries 3.3 channels, so a seal waits a mean of 0.3 ms for it at the 45 MB/s that a copy had on those machines. There the copy's mean is now under the commit's.
What both wait for is the machine's one queue, which a second connection does not pass.

Sending each chunk at once would cut the sum of the squares of a gateway's bursts, to which that queue is proportional, by about 15%. Fetches and viewers have the larger bursts. It was not built.
