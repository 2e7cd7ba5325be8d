# An upload of one picture a second was cut in the wrong place

**Found by** a model-run test of the clients. `21d8135` did not have it.

**How it showed.** Each file of 2 s, with sound, became segments of 1.7 and 0.3 s. 24 pictures were listed as 34, and the `source` rendition was left out.

**Cause.** [An earlier fix](slide-takes-the-next-uploads-time.md) ended a slow picture with its file's sound. A muxer's sound always ends a little before the cut, so every file was shortened, and the next began by repeating a picture.

**Fix.** The file's own lengths say how long its last picture lasts: that of its sound, less that of its other pictures. A lag cancels out. The picture is shortened only if that is over 0.5 s less than the rate says.
Among slow B-frames the sound belongs to earlier pictures, so there a picture is shortened only if the rate gives it over 1 s.

**What failed.** Allowing for the lag that the interleaver has learnt left half of the steady clips shortened, as it learns little from slow video. Going by the sound among B-frames too bunched 88 pictures of 133 when motion began.

**Test.** `TestUploadsOfSlowVideoWithSoundAreEachOneSegment`, in `internal/ingest/segmenter`.

**Cost.** The first file has less sound than pictures, so it can still be shortened, and one or two pictures repeated. Slides that are over 1 s apart, with B-frames, are repeated as before.

## What it broke

A model-run attempt to break it found two faults that the earlier fix had cured.

- A screen of one picture a second, with B-frames, got a segment without sound between two discontinuities. Its sound is in the next file, so that is now no change of tracks. `TestUploadsOfAScreenThatMovesNowAndThenKeepBothTracks` shows it.
- Motion that began 0.5 s before the next slide was due had 15 pictures bunched. The 0.5 s of allowance now holds only up to a picture a second. `TestUploadedMotionThatBeginsALittleBeforeTheNextSlideIsDueKeepsItsTimes` shows it.

Two remainders were not fixed, and have no test of their own. One of 20 uneven slides was listed late, by under 0.5 s. A clip of about one picture a second, with B-frames, ended with a discontinuity before its last moment of sound.
