# Frames were lost or misplaced when their rate rose

Found by a model-run test of a source that changes between 5 and 60 frames a second, which lost 2 of 780. A property test with real B-frames then showed four causes.

## The causes

- A small source within the cap of 30 has its capped rendition listed for the uncapped one. A segment ended only after four fast decoding times, which lag the display times, and at 40 a second not at all. The cap dropped frames meanwhile.
- A segment ended early once its frames were evenly spaced, though B-frames at twice the rate were yet to come.
- After a slide show, a segment ended early where the next slide was due, and the frames that came sooner were moved there.
- At 5 a second, a P-frame is shown over half a second after the segment's start. The last picture was held for that time, which its B-frames then filled too.

## The fix

Order counts say how many B-frames are yet to come. No segment ends early, and no picture is held ahead of time, while any are. Below 5 a second, one with sound never ends early.
The segmenter runs the cap's own bucket over the display times, with those B-frames, and ends the segment before the run that could overflow it. A header waits while the rate is in doubt, and states the rate of frames in hand that the cap would thin.

The first version cut where the next frame was due at the old rate, which could be 200 ms late. The frames before that time could then not be cut among.

## What is left

Under the cap, a run of 8 frames or more can be too fast in part, and last just as long as a steady one. It then loses a frame. So can a segment whose rate rises before its first sound has come, since it is not ended without any.

## Tests

`TestNoFrameIsLostOrMisplacedAsTheRateChanges` and `TestMotionAfterASlideShowKeepsItsTimes`, in `internal/ingest/segmenter`. The first of what is left has `TestALongRunOfBFramesThatIsFastInPartLosesNoneToTheCap`, marked as failing.

## Cost

A rise makes a short segment more often. Below 20 frames a second, a segment starts to leave only once it has sound.
