# Transcoding while the segment arrives

## The problem

A segment takes two seconds to arrive, and nothing worked on it meanwhile. So the wait was one whole transcode, and the tail was two.
[The baseline](../measurements/baseline-whole-segments.md) waited 1,180 ms for 720p30 and 2,480 ms for 1080p60. No tuning of a whole-segment design gets below that.

This page has the scheduler and the gateway's part. The others are [the segmenter](../ingest/streaming-segmenter.md), [the push](streaming-push.md), [the engine](../transcoding/streaming-engine.md),
[leases](../ledger/leases.md), [a worker's capacity](../scheduling/worker-capacity.md) and [the policies that were compared](streaming-tradeoffs.md).

## What a job is called

Tickets are needed at the first frame, when the source has no hash. The first plan gave receipts two digests, the header's and the source's, which meant a new receipt, a
new reader for stored convictions, and a second rule for what may be compared. But a ticket's job is an opaque hash. So only the ticket names the header. A receipt is signed after
the trailer, names the source as it always did, and names the ticket. Disputes and the ledger did not change.

The engine and the ladder are not in the signed header, since a publisher does not know which engines are live. They are in the job, as before.

## What flows

| Question | Taken | Why not the other |
|---|---|---|
| What a worker sends back | The output's own bytes, with a separate count of progress | Bare video frames would save the audio, but the gateway would mux every rendition. And progress must not depend on bytes, since a muxer waits for audio |
| When outputs are compared | Only at their receipts | Comparing chunks would catch a cheat a second sooner, and give it a reaction to watch for |
| The second copy | Sent whole, after the checks | Streaming it would send the bytes of every lost and hedged attempt too, and needs a way to take them back. From the last result to the listing, with the copy, is 5 ms at the median for real video on one machine. It has not been measured across a slow link |
| The lease | Awaited before work starts | Beside dispatch gains nothing when both are two seconds early, and would start work that may be fenced |
| A change of price at the trailer | Replace the ticket | Adding a second ticket gives a task two. The cost is a lodging on the path of that segment. If the account has no book for a cheaper ticket, the old one's tail is voided |

## Credit

The plan was for a worker to split its CPU among its gateways, so that they never race. A two-core worker with three gateways then has no share that fits 1080p60.
Instead each gateway is told the capacity less what the others hold, and the worker takes a little more than it offered. A lost race now costs a header, two seconds early, where it used to cost a source.
Declines in `kestrel` are 0.002 a job. With slots they had reached 0.52.

Costs are a formula of pixels, and each worker measures its own capacity in those units. So the gateway learns nothing about workers' speeds, and the Kalman filter went.

## When an attempt is behind

One rule serves a stream, a replay and a whole segment. A chunk is due 1.5 times its usual time after it was sent, or after the one before it was finished, plus 150 ms.
The usual time is one number for each channel: the least pace that explains when its last attempts ended.

- Time saved on one chunk is not kept, or a channel whose pace is near 1 would have a second in hand at the end.
- Nothing is judged in a segment's first half. ffmpeg takes 70 to 150 ms to start, which read as lag on a first chunk of one frame. An attempt started at half time still catches up.
- A whole segment on a channel that usually streams is hedged later than it was, because a streamed pace includes fixed costs.

A result that came "too fast" used to be checked. A cheat only had to wait, and the time of a last chunk is mostly noise, so that went. So did workers' warnings that they lack CPU: progress says it.

## What a review found

The first version passed its own tests and a clean `smoke`. A second reader, going by the promises, wrote 14 tests, and 12 failed.

| A worker or broadcaster could | Fix |
|---|---|
| Crash a gateway, by answering a task just before it was sent | A result that was not looked up answers nothing |
| Fall behind on purpose, learn from a colluder's hedge that it was unsampled, and catch up: 0 of 453 were checked | Having ever lagged flips its coins again, and is no success |
| Be paid for a task that was cancelled before its trailer, with a colluder's bytes | Such a ticket is void at the cancel |
| Turn off all hedging with one source too large for any busy worker | A shortage needs the fleet to be three quarters full. Short of that, the ladder is split |
| Eject 20 workers of 20 with sources that are too hard | A worker that lags is at fault only if another kept up |
| Say "full" at the end of a segment, at a sixteenth of a failure | That counts as full only before any progress |
| Collapse a channel's pace by faking a long round trip | One attempt moves a pace by an eighth down, or a quarter up |

I had flipped the second coin for a result that was late when it came. The attack was to be late and then not late.

Two faults showed only on running processes. Scoring a worker by its load after placing made the largest idle worker always win, and a new one never got measured. And full links turned every
cure into more load, which has [its own page](../scheduling/full-links.md).

A third reader had only the manual and a running network, and checked frame numbers burnt into the picture. That found four losses with no fault at all, which no scenario had shown:

| Loss | Why the lab missed it | Fix |
|---|---|---|
| On a small account, a segment longer than its header said lost its dearest renditions. No book covered the new price, and the job was given up | Its accounts are rich, or its segments exactly 2 s | The trailer is admitted like a header. A task that cannot be repaid is cancelled and starts again |
| An upload that broke off between a P-frame and its B-frames, and was retried, lost one frame and showed another twice | Its uploads that break have no B-frames | The segment ends at the last frame with none missing before it |
| A stream that ended soon after an open GOP's keyframe lost its last segment, since the decoder kept frames back | Its streams end at a cut | The decoder shows all frames |
| Video without parameter sets was dropped, with its audio, and nobody was told | Its streams are valid | An error names the cause |

A broadcaster can still have workers work unpaid, by following good frames with bytes that do not parse. That is so for any damaged source.

## Size

The scheduler is no smaller than the one it replaced: about 1,830 lines against 1,690. Prediction and overload shrank. Chunks, repricing, engines and acknowledged cancels are new.
It writes to no socket, but it still asks each link how far it has been read, and tickets are still signed under its lock.

## Results

`real-video` ran alternately with [the baseline](../measurements/baseline-whole-segments.md), three times each, on a machine with other work. Streaming, at `e166cb4`,
waited 174, 129 and 130 ms over RTMP at 720p30, and 261, 170 and 175 at 1080p60. It kept 81%, 80% and 79% of what fits whole.
[That release's figures](../measurements/streaming-figures.md#real-video) have later runs, at `1d49eb3`, which admit fewer channels. These are the baseline's:

| Median wait, ms | 720p30 | 1080p60 | Streaming is |
|---|---|---|---|
| RTMP | 1,090; 1,210; 1,230 | 2,270; 2,510; 2,530 | 6 to 15 times as fast |
| Publisher | 1,230; 1,250; 1,150 | 2,440; 2,360; 2,460 | 7 to 12 times |
| SRT | 1,490; 1,560; 1,470 | 2,790; 2,890; 2,740 | 5 to 9 times |
| Uploads of finished files | 1,080; 1,050; 1,100 | 2,330; 2,290; 2,250 | **7 to 40% slower at 720p30**, and 5 to 29% faster at 1080p60 |

The baseline kept 25%, 43% and 44% of what fits whole, and sent a source about 7 times. Why a finished 720p30 file got slower was not traced.

`kestrel` is a miss. All runs had `settle_s=0`.

| Commit | The machine | Incomplete | p50, p99 and p99.9, ms | Audit |
|---|---|---|---|---|
| `a91fbe3`, two runs | Had other work, but was fast | 0 | 102, 757, 1,460; and 132, 615, 892 | Clean |
| `0bdbbfd`, two runs | Had no other work, an hour later | 53%; 58% | ∞ | P10, and P2 once |
| The baseline, next | The same | 27% | 1,070, ∞, ∞ | Clean |
| `e166cb4`, next | The same | 44% | 2,910, ∞, ∞ | P10, 870 times |

The baseline had listed 98% or more that morning, so the machine had probably slowed. A second machine of the same size collapsed under both designs.
But streaming falls further than the baseline does, and only streaming bought renditions again. Whether the commits after `e166cb4` made it worse is not known from one run each.

A segment now crosses each link in nine messages where it took one, and costs a gateway 1.5 to 1.75 times the CPU. The good runs made about 500,000 context switches a second.
In them, 100 to 160 threads were waiting to run while a fifth of the CPU was idle. The machine's kernel packs threads onto few cores, which would explain a long tail beside idle cores, in the released
build too. That is inferred, not tested. With a third of the channels and no freezes, `cheats` has a p99.9 of 0.42 times the floor. Later pages have [`kestrel` on several machines](../measurements/real-machines.md), and [why an overloaded gateway bought renditions again](../overload/buying-in-overload.md).

The manual's other single runs were at `6d092b2`, and its `uneven-*` figures at `be26ab0`.

One run of a rival [broke P3](streaming-tradeoffs.md#what-the-audit-found) and left no record. To find it again, 180 cheating keys ran among far workers for 100 s, half of them
slow enough to be hedged. The audit judged 1,276 listings that had a wrong output, and found nothing. One guess is that an overloaded gateway read a hedge's
receipt after a later result from another link, which the audit does not allow for. That is not shown. [Two holes that could explain it](../checks/failed-checks.md) have since been closed.
