# A restream repeated a GOP at a discontinuity, and looped one while the picture was still

**Found by** an outside test. At a wrap the service got 200 pictures again. Through a pause of 8 s it got the last 50, three times.

**Cause.** Repeats were known by their decoding times, which move in both cases.

**Fix.** [They are known by their bytes](../../decisions/gateways/restreamed-frames.md).

**Tests.** `TestAServiceGetsEachPictureOnce` runs the real segmenter on four kinds of video. `TestSlatesThatAreAllAlikeAreAllSent`.

**Cost.** Each picture is hashed. Taking the frames out of 10 s at 6 Mbit/s went from 4.4 to 6.7 ms, and with GOPs of 10 s from 3.5 to 19 ms (`BenchmarkTimeline`, medians of three on a busy machine). That is 0.02 to 0.15% of a core more for each restream.
