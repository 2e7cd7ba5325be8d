# Sending a segment before its end is known

Replaced in part by [interleaving](interleaving.md).

Code: `internal/ingest/segmenter/chunk.go` and `cadence.go`, `internal/ingest/emit.go` and `flight.go`, `internal/ingest/upload/headstart.go`.

## The problem

The segmenter chose each cut with hindsight, and muxed the segment afterwards. Workers can start at the first frame only if the
header and each chunk are final. And every millisecond from the last picture to the trailer is part of the wait.

## One segmenter, which the caller lets advance

A second, streaming segmenter would have had to learn every rule for clocks and tracks again. So the cut rules stayed, and `Advance`
emits what they can no longer change. Whoever never calls it gets whole segments, as one chunk each.

| Promised | How it stays true |
|---|---|
| The pre-roll | A lone keyframe waits for the next frame, which shows whether frames lead it and need the GOP before |
| The count of kept frames | A frame counts once a later one's decoding time has reached its display time. No cut may then come before it |
| The frame rate | The mean of 64 intervals, rounded to whole frames. One interval of RTMP's would give 30.3 or 29.4, so a broadcast's first header waits 0.5 s |
| No video, or no audio | A track that turns up ends the segment, and joins the next. `late-audio.flv` and `late-video.flv` have 5 segments in real time, and 4 when sent at once |
| Audio | Declared if some is in hand, or the last segment had any. Only the first silent segment is declared wrongly |

Declaring audio only if some came in the last second was rejected on paper. A pause of 1.5 s would have cost two discontinuities, where it costs none.

The broadcast calls `Advance` if the last segment took three quarters of its duration to arrive. My first idea was the pacer's own measure of how far
a stream is ahead. But the burst after one stall puts a stream ahead for ever by that measure, and it would never have streamed again.

## When the trailer goes

`BenchmarkTrailer`: `ffmpeg -re` sends 720p30 at 4 Mbit/s with B-frames. The median of 9 segments in one run, in ms from the last
byte of the last picture, on a busy 32-core AMD EPYC. The first column is the same build without `Advance`, which cuts as before.

| | When the next frame is whole | When it begins (chosen) |
|---|---|---|
| RTMP on loopback | 34 | 32 |
| RTMP through an uplink of 8 Mbit/s | 283 | **29** |
| RTMP without audio, cut at its own last frame | 33 | **0.1** |
| MPEG-TS through a pipe | 67 | **31** |
| SRT | 198 | **156** |

The next frame is usually a keyframe, which took 250 ms to cross the uplink. Loopback hides that. Its first chunk header is enough.

**Cutting at the segment's own last frame failed, for streams with audio.** Frames go by decoding time, so the audio of a segment's last moments
follows its last picture, and travels in the next segment. If the stream ends just there, it has none. I judged that to be one ending in 60, and
dropped the audio. But every file of an even number of seconds ends there: two end-to-end tests lost 14 of 376 audio frames. The other
ways out are a last segment of audio alone, which tells players that the video has gone, or a picture that is shown twice. Neither is worth
one frame's time, so a segment with audio ends when another picture is known to follow.

The same rules out guessing the end of an unbounded PES packet from its stuffing. The next picture's first packet is needed anyway.

A segment's B-frames are taken as complete when its frames are evenly spaced. That is a guess. An encoder that doubles its rate inside the last run of
B-frames would have frames land in the next segment, out of order. Such a stream is then never cut early again. With far keyframes, a segment that is being sent runs
up to 150 ms past its target, since stopping short can be decided only by the next frame.

**SRT's 120 ms stay.** The larger of both ends' settings applies, and libsrt proposes 0 for its peer by default. Lowering ours would take loss
recovery from everyone who sets nothing. Handing on packets that are in order at once would be right, and gosrt has no way to.

## Positions

A refused segment gives its position to the next, so that an empty account makes one discontinuity and no run of gaps. That relied on two seconds
between a refusal and the next position. Now the next header comes one frame after the trailer. So it waits while the one before stands refused, and up
to 250 ms while that has had no answer. In good times the position was leased two seconds ago, and nothing waits.

The stream key was checked once, at the submission, which now is the first frame. A test that rotates it found one more segment listed, so it is checked at the trailer too.

## Uploads

| ffmpeg 5.1 and 9.0, `-re` | A 2 s file's body arrives over |
|---|---|
| `-f hls -method PUT` | 1 to 2 ms |
| `-f stream_segment` | About 2,000 ms |

I had expected the HLS muxer to stream, since its requests are chunked. It does not, so the pace is measured and not assumed.

An upload's hash decides whether it is a retry, and is known only at its end. Only the number after the last is in order whatever its bytes, so only that one gets a head start.
It is still read whole and judged as before. The lock is taken for each piece, so a request that hangs does not keep its retry out.

If it breaks off, aborting the segment would make a gap, and lose the remainder of the upload before, which was answered 200. So what came is listed,
and a retry that begins with the same frames adds only the rest. The price: a sender that takes such an upload to another gateway has its first part listed twice.

## The cost

`BenchmarkRTMP` in real time, run beside the released build twice on a loaded machine: 239 and 244 channels a core, against 301 and 320. Each frame is
muxed into a chunk, and copied again into the stream. The first version listed all of a segment's audio anew for each frame, which was 12% of the profile.

## What the tests found

- Fuzzing: after a forced cut among B-frames, frames that had been shown followed the first kept one in decoding order. The header left them out of
  the pre-roll, a later chunk brought them in, and pictures were shown twice.
- A property test: at 10 frames a second with 6 B-frames, display times ran 0.7 s ahead of what had been sent, and a first header gave up on audio that was on its way.
