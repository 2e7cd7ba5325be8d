# Two kinds of segment stopped stock players

Found by a model-run test of hls.js, Shaka and video.js.

## Sound that leads its segment

**How it showed.** By SRT, up to half of hls.js's viewers had no picture for 8 s.

**Cause.** ffmpeg gathers up to 0.35 s of sound in a packet. A segment was cut with the sound in hand, and the rest opened the next. hls.js dates a segment by its sound, and cannot start where the picture is over 0.25 s later.
Silence in a mute stayed behind the picture in the same way.

**Fix.** A picture that may begin a segment waits until the sound, or the silence, has come to within 0.2 s of the cut. Other pictures do not wait.

**Cost.** From a segment's last picture to its end, at 720p30, in one run of each on a busy machine:

| Median and longest, ms | Before | After |
|---|---|---|
| RTMP | 32 and 47 | 31 and 35 |
| MPEG-TS into the publisher | 31 and 34 | 60 and 212 |
| SRT | 163 and 175 | 189 and 351 |

Holding all video that close to its sound would be simpler, but would send workers their chunks in clumps. It was not built.

## An encoder that returns without a track

**How it showed.** All three players stopped for good.

**Cause.** A new broadcast filled only the tracks that it had seen.

**Fix.** A stream that seems to lack a track asks which ones the open playlist has. After 1.2 s without one, or 5 s if it was declared, it gets silence in stereo at 48 kHz, or one black picture that is then held. A stream with both tracks never asks.

The first version went by the last segment alone, which can be too short to have sound, and gave up on the playlist after 250 ms. It missed the sound once on a busy machine, by one of the two.
It now goes by all segments since the last discontinuity, and waits 2 s.

**Cost.** The black picture is transcoded and paid for, for as long as the broadcast lasts.

## Tests

`internal/ingest/segmenter/tracks_test.go`.
