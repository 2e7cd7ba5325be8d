# Where to cut

**Problem.** Segments must last two seconds whatever the encoder's keyframe interval, and every frame must appear once.
x264's default interval is 250 frames, so waiting for a keyframe is out. A source therefore starts at the last keyframe and
says how many frames to skip and to keep. That leaves the choice of the frame at which to cut.

**The test.** `TestEveryKindOfStreamIsCutWithoutLoss` sends 31 streams in, decodes each source alone with ffmpeg, and compares
the checksums of the kept pictures with those of the original. Counting frames would not have shown a missing reference picture.

## Options

| Cut | Result |
|---|---|
| At exactly 2 s | Not built as the rule. Between B-frames, a picture is decoded in one segment and shown in the next, which the builtin engine cannot pass through. It remains the fallback for a run of B-frames longer than a segment (1 frame a second). |
| At the nearest point where decoding and display order agree | Chosen. With x264's 3 B-frames, the ten segments of `long-gop.flv` last 1,900 to 2,066 ms. With 16 B-frames, 1,733 to 2,267 ms. |

Targets lie on a grid, so the errors do not add up: 600 frames make ten segments. [The streaming segmenter](streaming-segmenter.md)
says how soon a cut can be made.

An open GOP's keyframe is followed by frames that are shown before it and need the GOP before. Cutting before the keyframe would make
that whole GOP the lead-in. Cutting after those frames, and leaving them out of the next source, makes the lead-in 1 frame
(`hevc.ts`: 61 frames, then 1 and 59).

The price of far keyframes is lead-in. For `long-gop.flv` the sources hold 1,197 frames of it for 600 kept, three times the
decoding. So when keyframes are regular and at most 2.4 s apart, targets move onto them, and the lead-in falls to none.

## Clocks

The video's clock rules. When it jumps, the segment ends at once, and audio that is still on the old clock moves with it.
Audio that jumps first waits up to a second for the video. Holding both tracks until they agree was the first design; it was
dropped on paper, because it delays every jump and never settles when only one track jumps.

## What the tests found

- MPEG-TS shows a frame's end only by the next frame. When the video stopped, its last frame came out at the end of the broadcast,
  with two more discontinuities. The reader now gives it up after 0.7 s of audio.
- A property test: a last sliver of 8 ms had no audio frame, and so counted as a change of tracks. Keeping one audio frame back for
  it was a wrong fix, which put a frame of the old sample rate after a change of rate. A sliver is now simply not a change.
- The same test: audio that leapt 3 s just before the video did hid the video's leap, and no discontinuity was marked.
- Fuzzing, within 4 s: a B-frame far before the segment's start made a source that workers refuse.
- Audio on a clock of its own was placed a second late, by the time that it had waited.

## Libraries

gortmplib's `Reader` holds back the first 2 s to find the tracks, and fails on a track that starts later (read from its source).
Its AMF decoder recurses without a limit. So we use its handshake, chunks and AMF, on commands of at most 16 KiB, and read the
audio and video messages ourselves. In a profile of `BenchmarkRTMP`, system calls take 30% and copying 21%.

gosrt discards its latency buffer when the peer says goodbye, and then reports the same end as for a peer that vanished. Only its
logger hears the difference, so ours waits there for the buffer to play out. With a latency of 1 s and a sender that leaves at
once, 120 of 120 frames arrive; without the wait, none did, in three runs.
