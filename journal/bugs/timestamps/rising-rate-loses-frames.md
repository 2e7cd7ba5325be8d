# Frames were lost or misplaced when their rate rose

Found by a model-run test of a source that changes between 5 and 60 frames a second, which lost 2 of 780. A property test with real B-frames then showed four causes.

## The causes

- A small source within the cap of 30 has its capped rendition listed for the uncapped one. A segment ended only after four fast decoding times, which lag the display times, and at 40 a second not at all. The cap dropped frames meanwhile.
- A segment ended early once its frames were evenly spaced, though B-frames at twice the rate were yet to come.
- After a slide show, a segment ended early where the next slide was due, and the frames that came sooner were moved there.
- At 5 a second, a P-frame is shown over half a second after the segment's start. The last picture was held for that time, which its B-frames then filled too.

## The fix

Order counts say how many B-frames are yet to come. No segment ends early, and no picture is held ahead of time, while any are. Below 5 a second, one with sound never ends early.
The segmenter ran the cap's own bucket over the display times, with a guess at those B-frames, and ended the segment before the run that could overflow it. A header waits while the rate is in doubt, and states the rate of frames in hand that the cap would thin.

The first version cut where the next frame was due at the old rate, which could be 200 ms late. The frames before that time could then not be cut among.

## The second fix

Guessing where the B-frames would fall left two cases. A run of 8 frames or more can be too fast in part, and last just as long as a steady one. And a segment was not ended before its first sound had come. Each lost a frame or two.

The guess is gone. Each frame is put through the bucket as it comes, with the times that are known. If a B-frame overflows it, the segment ends among the B-frames, at the last decoding time: no later frame has been promised to it.
A header within the cap waits for the segment's first sound, so the segment can end at any moment.
Holding each run back until it is whole was the other way. It would have delayed every segment of a stream with four B-frames or more.

Other seeds showed two mistakes in this. A cut among B-frames after a pause could make a segment of over 2.5 s. And after an early cut, fast frames from before the next segment's start got a header, though it could not end among them.

## Tests

`TestNoFrameIsLostOrMisplacedAsTheRateChanges`, `TestMotionAfterASlideShowKeepsItsTimes`, `TestALongRunOfBFramesThatIsFastInPartLosesNoneToTheCap`, `TestAFastRunOfBFramesAtACutOrAfterAPauseLosesNoneToTheCap` and `TestBurstsOfFastFramesLoseNoneToTheCapWhereverTheSoundIs`, in `internal/ingest/segmenter`.

## Cost

A rise makes a short segment more often. At 30 frames a second or fewer, a segment starts to leave only once it has sound, which is within one message of it.
