# Negative composition offsets lost and bunched pictures

Found by a model-run test of odd inputs.

## How it showed

RTMP's offsets are signed. With 0 for keyframes and negative ones for a pyramid of B-frames, pictures were shown for under 5 ms. If the SPS did not say how far frames are reordered, some were lost too.

## The cause

Decoding times must rise, and no frame may be shown before it is decoded, so the timeline pushed such a frame's display time past its neighbour's.
And the recipe takes a first frame without delay to mean that a track has no B-frames, unless its SPS says otherwise.

## The fix

Once a stream shows such offsets, each frame takes the decoding time of one a few before it. A P-frame with a delay after a keyframe with none shows them before any B-frame has come.
The keyframes in hand get a delay of one tick, and a segment that has already told its worker otherwise ends there. The recipe did not change, so no engine did.

## Tests

`TestNegativeOffsetsChangeNoDisplayTime`, in `internal/ingest/segmenter`, and three streams of `TestWhatFFmpegPlaysIsPlayedOrRefusedByName` that go through ffmpeg.

## Cost

None for other streams.
