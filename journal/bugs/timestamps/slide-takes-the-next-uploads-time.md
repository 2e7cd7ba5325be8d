# An upload's last slide took the time of the motion after it

**Found by** a model-run test of uploaders.

**How it showed.** ffmpeg uploaded a shared screen with a picture every 3 s, and then 30 a second. 59 pictures were shown within 34 ms, 2 s late, and the log blamed the sender. The same clip was right by SRT.
`21d8135` bunched them too. A discontinuity came with it since [the fix for an upload's end](upload-fills-time-too-soon.md).

**Cause.** Forced keyframes catch up when motion begins, so one file had a single picture and two frames of sound. That picture was taken to last as long as the slides before it, and its segment took the next file's time.

**Fix.** At a file's end, a slow picture lasts no longer than the file's sound. If the next comes later, it is held as usual. The discontinuity went too, and its own cause was not traced.

A stream with no sound has nothing to measure by, and is not changed.

**Test.** `TestAnUploadOfOneSlideLeavesItsTimeToTheMotionAfterIt`, in `internal/ingest/segmenter`.

**Cost.** Such a stream can have more short segments.

This fix [spoilt uploads at a steady slow rate](slow-upload-repeats-pictures.md), and has been narrowed. With no sound, the motion after a slide is not bunched, but can follow a discontinuity.
