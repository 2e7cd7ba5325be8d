# Slow video with B-frames was taken for a jump of the clock

Replaced in part by [uneven slides](uneven-slides-moved.md).

**Found by** a model-run trial of 112 clips from x264, of slides and motion, each cut live, in ffmpeg's files and with stalls. A model-run test of the clients found the first case too.

**How it showed.** A silent screen that slowed to one picture a second got three discontinuities, where `21d8135` had none. After slides that were 3 or 5 s apart, up to 152 pictures of 158 were bunched or moved.

**Cause.** B-frames are decoded before a pause that they are shown after. A step of the decoding times that ended well before the latest of those was taken for a step back that the pause had hidden.
But slow video announces several pauses at once, and its decoding times reach them one by one.

**Fix.** A step is no such jump if it ends just when an earlier picture is shown, if the pace is not known yet, or if there is no sound to measure by.

Silent uploads of one picture each had another cause. A file's last picture was given time past its segment's end, and that empty stretch made a discontinuity. It now goes to the next file's segment.

| All clips, with [two](slow-upload-repeats-pictures.md) [other](stall-before-each-slide.md) fixes | Pictures that are not at their time | Discontinuities |
|---|---|---|
| `21d8135`'s segmenter | 2,435 | 1,173 |
| Before | 1,125 | 971 |
| After | 177 | 732 |

Most of those discontinuities are due, since a silent stream's long step is a leap of all tracks. Some clips have a few more than before, or up to three more moved pictures. On 3,900 generated streams with sound and faults of the clock, none got better or worse.

**A wrong guess.** Silent slides with no B-frames were thought to bunch by upload. None of those clips has a moved picture, before or after.

**Tests.** `internal/ingest/segmenter/slides_test.go`.

**Cost.** A silent stream whose clock does step back in a pause, among B-frames, is now believed.

## Still open

Slides that are 1.5 s or more apart, with B-frames and sound, can still get discontinuities and a few moved pictures, as in `21d8135`. A file's last pictures are shown seconds after its sound ends, so it is [an upload whose sound is late](upload-fills-time-too-soon.md), which has no cure.
`TestUploadsOfSlidesWithBFramesAndSoundMakeNoDiscontinuity` is marked as failing. Live, the encoder's lookahead keeps such slides for longer than [a track is awaited](late-track-loses-frames.md).
