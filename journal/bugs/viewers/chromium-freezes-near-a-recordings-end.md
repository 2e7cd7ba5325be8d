# Chromium's own player froze at a reconnect near a recording's end

**Found by** a tester: 13 of 15 viewers of a clip stood still for good, with no error.

**Cause.** After a discontinuity Chromium goes on from the end of the longer track, so the shorter one has a hole. It seeks over a hole of more than two frames when it gets there.
But its source shows that it stops looking for holes once it has fetched a finished playlist's last segment, and it fetches 10 s ahead. An encoder that stops nearly always has its sound short of its picture.

**Cure.** When a stream ends, the segmenter fills the sound with silence up to the end of the last picture.

**Test.** `TestAStreamsSoundEndsWithItsPicture`.

**Cost.** Up to half a second of silence in a broadcast's last segment.

**The audit objected,** and only after this had landed: it demands that a source holds just the frames that were sent. It now takes that exact silence for sound that is absent, if it runs on from the real sound, stops with the pictures, and is in a broadcast's last source. The limit on absent sound is unchanged.

**What stays.** A segment's tracks can still end apart before a gap, when the sound outlasts the picture, and when an encoder falls silent with no goodbye, as one that is killed does by SRT.
The stall then ends the segment, and silence there would make the sound late if the stream goes on. `TestAStalledStreamsSoundEndsWithItsPicture` is marked.
Nothing in the playlist helps: Chromium passes over trailing gaps at once, and without `EXT-X-ENDLIST` it cannot seek. Recorded bytes are signed, so they cannot be mended afterwards. The clip's MP4, hls.js and our player are not affected.

## Three tries for a stalled stream

Forty streams at 30 frames a second, with sound up to 0.4 s behind, were sent on in chunks. Each stalled once, and then went on.

| At the stall | Segments that end in a hole | Streams that got longer | Sound reported as late |
|---|---|---|---|
| **Nothing, as shipped** | 35 | 0 | 0 |
| [Fill with silence](chromium-freezes-fill-at-a-stall.patch) | 0 | 40, by up to 0.64 s | 7 |
| [Cut where the sound ends, and keep the later pictures back](chromium-freezes-cut-at-the-sound.patch) | 35 | 0 | 0 |

The first passes the marked test. But the real sound then finds its time taken, so every viewer gets a pause at every stall, and the encoder can be blamed for it. A show of slides grew from 30 s to 48.
The second closed the first nine holes while segments were cut whole, and none once they went in chunks: those pictures are with the workers before anyone knows of a stall.
A third [added the silence without booking its time](chromium-freezes-overlap-at-a-stall.patch), so that no stream gets longer. It passes the marked test. But in 36 of 40 streams that went on, the sound then stepped back by up to 0.58 s with no discontinuity, and a player must drop either the silence or the real sound.
A stall that will end cannot be told from one that will not, and the segment must be signed before its deadline. So none was taken.
