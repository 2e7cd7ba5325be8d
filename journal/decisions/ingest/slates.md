# A gateway writes each slate itself, when the playlist's leader orders one

**The problem.** With only a [reconnect window](reconnect-window.md), viewers stare at a frozen frame. Looping a picture to the backup URL hid the returning streamer for 20 s, was billed as video, and kept the channel live.

## Who makes the bytes

| Option | A minute costs | Why not, or why |
|---|---|---|
| The ingest process sends a still through workers | 120 jobs, with checks | The process may be what died |
| A gateway sends it through workers | The same | A mass disconnect would need the fleet just when it is in trouble, and an account with no funds gets none |
| Workers transcode it once, and the bytes repeat | Nothing | Repeated timestamps need a discontinuity every 2 s, and a receipt names one position |
| **A gateway writes H.264 and silence** | 30 × 0.09 ms to write them, and two signatures and one commit each | It needs an encoder for one keyframe |

Only the first was ruled out by a requirement; the others were compared on paper. A default slate has 9.0 kB, and one with the largest picture 32.5 kB. Every rendition lists the same bytes, so the proof needs one flag and no receipt, and no worker of any release ever sees that flag.

The keyframe is encoded once, by the command or the API. No maintained H.264 encoder in pure Go was at hand, and neither of those processes has ffmpeg. Raw macroblocks would have needed no encoder, at 1.4 MB a keyframe. So `h26x/intra.go` has the smallest real one: 16×16 prediction from the edges' mean, and CAVLC. It searches for the best quantizer in 24 KiB, which takes 0.6 s for a 1080p file. At 1280×720 that gave 29.2 dB in RGB on `testsrc2`, 29.5 on `mandelbrot`, and 36.5 on `smptehdbars`.

## Where the picture lives

I first put the keyframe in the channel's record. That would have put 144 MB into every gateway's registry and every `status` at 6,000 channels, and let one account store 2.4 GB. Now an account keeps each different picture once, the record has its hash, and a gateway fetches it. While it cannot, it shows the default.

## Who decides that the sender is gone

The leader's roster already has every encoder's reports, four a second, stalled or not. Each gateway asks each leader twice a second for the slates that are due; the leader scans at most ten times a second, however many ask. A slate is then one command, `AddSlate`, which takes the next position or fails. The leader looks at its roster again when that command comes, since its gateway may have been paused.

Three traps, all found on paper:

- **All gateways were down.** Reports travel through gateways, so the first one back would find every sender silent. Silence counts only once gateways have been asking for 4 s.
- **A publisher's stall stops its reports too.** So publishers and uploaders get 12 s, and only processes inside the network 4 s.
- **A frozen ingest process looks dead.** When it wakes, slates have its positions. It gets the refusal that a restore gives, on which it starts a new broadcast and keeps its encoder. A freeze of over 4 s therefore costs a slate channel one segment.

A slate is due in the middle of its two seconds. At their end, each reconnect would take a second from viewers' buffers on average; at their start, it would put viewers a second further behind.

The silence copies the format of the last segment's sound, and a slate has only the tracks that were on air. A recording would otherwise split there, and a clip could not cross it.

## What was measured

With real ffmpeg on one machine, from the event until the playlist showed it, one run each:

| Event | Time |
|---|---|
| An RTMP encoder finishes; is killed | 1.2 to 1.6 s |
| An SRT encoder is killed, which its connection takes 5 s to show | 6.6 s |
| The ingest process is killed | 4.4 s |
| An uploader or a publisher is frozen | 12.3 to 12.9 s |
| ffmpeg is started again, until its first segment | 2.4 to 2.5 s |

`status` counts a channel as live only for as long as it would without a window. Otherwise every finished show would raise "no video" for up to 30 minutes.

## video.js after a last segment of one picture

An encoder that leaves just after a keyframe leaves a segment of one picture and no sound. video.js then buffers nothing more: 4 of 4, with a slate and without, after a goodbye and after a drop. With three frames of sound in that segment it played on, 6 of 6. It also played on in one run with the tests' default engine and an encoder that came back, which is not explained. The other players do not mind.

The segmenter's `fillToLastPicture` now gives such a segment a frame of silence, however small the hole. Streams that were stopped at each 5 ms around a keyframe had left 2 of 1,920 last segments with no sound. Their test now finds none.

A stall is not mended: 32 of those 1,920 still end in a segment with no sound, and `TestAStalledStreamsLastSegmentHasSound` is marked. Silence there takes the time of sound that may yet come, as [three tries](../../bugs/viewers/chromium-freezes-near-a-recordings-end.md#three-tries-for-a-stalled-stream) showed.

## Later: a frozen process no longer loses its segment

See [the segments of a frozen process](../../bugs/ingest/frozen-process-loses-segments-to-slates.md), and [the tracks after an outage](../../bugs/ingest/slate-has-the-wrong-tracks.md).

The waits of 6.6 s by SRT and 12.5 s by upload stay. No new idea held up on paper. A killed SRT encoder and a short cut of its link look alike, but for an ICMP error that anyone can forge and most routers drop. An uploader has no connection to lose, and its next file may be 10 s longer than its last. A slate that comes too soon is followed by the backlog, and leaves viewers that much further behind for good.
