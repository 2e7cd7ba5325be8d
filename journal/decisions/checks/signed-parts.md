# Signed parts of a segment

## The problem

A segment is ready 0.1 s after its last frame, but viewers are 4 to 8 s behind the camera, because only whole segments are shown.
To show a third of a second at a time, each part needs what a segment has: a signature from the input to the bytes, a check, and a conviction if it is wrong.
This entry covers making, signing, comparing and sealing parts. Serving them also needs a commit for each, and rules that keep the sample secret.

## The design

- Part `k` ends after the last picture shown before `(k+1)/3` s, less 2 ms. With no picture, the same goes for audio. The last part takes the rest.
- A *mark* is the sender's signature on the source so far. The gateway gives each part the first mark that lets an engine finish it in every rendition.
- A part's receipt and seal are an ordinary `Receipt` and `Seal`. In place of the source's digest they name the part's ID: a hash of the mark or source, the index, and whether it is the last.
- A part is served as the rendition's two tables, its slice, and its proof in at most six null packets. The receipt covers the tables and the slice.
- Parts that differ are filed on the docket, with the source up to the mark. The job then needs a referee, as after any difference.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| New statements for the part's receipt and seal | The ledger, the docket, verdicts and `conviction replay` would each need a second type. As it is, only the check of evidence changed |
| An offset in the receipt | It follows from the parts before |
| A receipt for the slice alone, and verifiers that know the canonical tables | Every verifier would need the PMT and its checksum, and a cache could still swap one canonical table for another |
| A publisher signs only the marks that end parts | It would need the ladder and the engine's rules. Signing each of 30 chunks needs neither, and the gateway verifies five |
| Disputing a part over the referee's link | A cheat need never sign for the segment, and the segment need never end, so the docket is needed anyway. It takes 4 s longer, and all of an accused worker's jobs are checked meanwhile |
| Ending a segment's parts at an empty one | One pause of 400 ms would lose the rest. An empty part is signed like any other. Only a rendition under 3 frames a second has no parts |

## No honest worker may be convicted

A worker may have been sent more than the mark, and the referee has only the mark's bytes. A sender could use that to frame it. Two rules prevent this.

1. The worker reads the source at every mark, and refuses one whose later bytes change what an earlier mark said. The engine cannot, since it skips chunks when it is behind.
2. Before it convicts, the referee gives its engine the marked bytes and leaves the input open. If the part comes out, nothing that follows could have changed it. If it does not in 15 s, nobody is convicted.

**The first version convicted an honest worker in its first segment of real video.** ffmpeg shows progress after the trailer, and the worker took that for the end of the last part, one frame early.
The engine's tests ran no worker, and the network's tests used the builtin engine, which never does that. Now only a rendition's end finishes its last part, and a worker checks each part's structure before it signs.

The wrong guess behind it was that released output is as safe to sign as finished output. Reading the engine for that found four more ways. Each has a test that failed first.

| How | Now |
|---|---|
| ffmpeg is replaced as it starts. That was noticed only at the run's end | The engine looks again at the first picture |
| ffmpeg gets SIGTERM, and flushes its pictures out of turn before it exits | On Linux it starts with such signals blocked |
| The decoder lacks memory, and conceals that | The log and the pictures come by different pipes, so killing the run at that line only narrowed a race. But ffmpeg writes the line first. Whoever reads pictures now empties every log's pipe before it passes them on, and judges the logs as at the run's end. That is one more `read` for each process |
| A mark was encoded as a `Source`, which leaves out the frame rate if it has no time. The referee would have used another recipe | A mark has every field |

## What each change gains

One ffmpeg sent 720p30 at 4 Mbit/s over RTMP, without B-frames, to a worker with ffmpeg 9.0.2. The network had four cores of a busy machine.
Each cell has three runs of 24 s, taken in turn. A part's wait is `tombola_gateway_part_wait_seconds`: from when the frame after it is due, to its seal.
The worker's own CPU leaves out ffmpeg's, which is about 1,130 ms and varies by 7% between equal runs.

| | Mean wait for a part, ms | Worker's own CPU for a segment, ms | Mean wait for the listing, ms |
|---|---|---|---|
| No parts | | 56, 63, 71 | 22, 28, 25 |
| Parts, with chunks of 250 ms and reads every 50 | 235, 215, 221 | 69, 62, 64 | 30, 20, 22 |
| With reads every 10 ms | 221, 196, 208 | 100, 97, 96 | 27, 21, 25 |
| With chunks of 60 ms | 66, 84, 86 | 67, 77, 74 | 22, 28, 22 |
| With both | 62, 58, 47 | 103, 98, 111 | 24, 23, 19 |

Fast reads cost the most and gained the least. So the engine now reads fast only from one chunk before a part's end. A later series compares that:

| | Mean wait for a part | Worker's own CPU | With ffmpeg | Mean wait for the listing |
|---|---|---|---|---|
| No parts | | 68, 62, 60 | 1,195; 1,198; 1,255 | 38, 27, 36 |
| Fast reads always ([patch](signed-parts-always-fast.patch)) | 71, 71, 70 | 95, 110, 108 | 1,186; 1,337; 1,328 | 25, 28, 27 |
| **Fast reads near a part's end** | 61, 66, 70 | 78, 85, 78 | 1,171; 1,271; 1,232 | 25, 27, 27 |

So parts cost a worker about 17 ms, or 1.4%. With fast reads always, one run with two B-frames had a wait of 96 ms, and one with ffmpeg 5.1 had 42.

One channel is lost in a gateway's idle work, so gateways were measured in the lab: two of them, for 20 s, with `settings.low_latency_share` at 0 or 1.

| | Gateways' cores | Listing's p50, ms | p99 |
|---|---|---|---|
| 50 channels of 6 Mbit/s, each rendition fetched once. No parts | 0.42, 0.38, 0.45 | 29, 33, 29 | 74, 72, 79 |
| Parts, with chunks of 250 ms | 0.55, 0.45, 0.46 | 32, 28, 27 | 85, 75, 74 |
| **With chunks of 60 ms** | 0.59, 0.52, 0.54 | 20, 18, 18 | 61, 60, 60 |
| 300 channels of the lab's small filler, on the build before parts | 0.54, 0.53, 0.54 | 32, 34, 32 | 60, 65, 55 |
| No parts | 0.56, 0.48, 0.56 | 34, 32, 33 | 61, 57, 58 |
| Parts | 0.85, 0.94, 1.08 | 34, 35, 36 | 67, 62, 67 |

That is 32% more at a real bitrate, and **79% more with small filler, which misses the target of 50%**. Neither has the copies and commits of parts yet.
At the real bitrate the largest single cost is verifying 24 more receipts, about a quarter of the increase. The library cannot verify in batches under the rules that browsers share.
One signature for all of an attempt's renditions of a part would leave six, but changes the receipt.

The deadlines for parts, in `turns` and in the scheduler, are tested on simulated clocks only. Their gain on a busy fleet is not measured.
