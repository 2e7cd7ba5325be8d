# Video that joins late and steps back at once lost pictures to chunks

Found by a model-run check of [another fix](sound-takes-back-its-hole.md), with seed 4436290685139638820 of `TestChunksAreNeverTakenBackWhateverTheStreamDoes`.

After 5.5 s of sound alone come three pictures. Another encoder's B-frames then begin 0.1 s earlier. If segments leave in chunks, 71 of the 76 pictures are listed. If they leave whole, all are.

The seed also fails without that fix, and without [the one before it](jumps-in-pauses.md).

## The cause

Frames that are shown before the video's first keyframe are dropped, since they need a GOP that never came. The second keyframe was stamped before the first, so it was dropped too, with four frames after it.

## The fix

Only frames of the first GOP can lead it. Later ones are moved to the first keyframe's time.

## Tests

`TestVideoThatJoinsLateAndStepsBackAtOnceLosesNoPictureToChunks`, in `internal/ingest/segmenter`.

## Cost

None.
