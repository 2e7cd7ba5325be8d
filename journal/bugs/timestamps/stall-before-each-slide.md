# Slides with sound got a discontinuity each, by RTMP

**Found by** a model-run test of the clients. `21d8135` did not have it.

**How it showed.** With a slide every 3 s, 30 s were listed as 25 s, with 5 discontinuities.

**Cause.** ffmpeg holds the sound back until the next picture, so each slide came after a stall. The stall ended a segment 2 s past the last slide, where nothing had come yet, and a stretch with neither track is a discontinuity.

**Fix.** At a stall, a slow picture lasts no longer than the sound in hand. If the next comes later, it is held as usual.

**Test.** `TestAStallBeforeEachSlideMakesNoDiscontinuity`, in `internal/ingest/segmenter`.

**Cost.** Such a stream has more short segments.
