# A parameter set was lost with the frame that brought it

Found by a model-run test of odd inputs.

## How it showed

A stream had one PPS for keyframes, and another with the same id for the rest. With open GOPs, 354 of 420 pictures were spoilt.

## The cause

A set that changed between keyframes was passed on once, with the next picture. There that was a B-frame which leads the keyframe, and a source that starts at the keyframe leaves it out. A damaged HEVC frame that is dropped did the same.

## The fix

Every picture carries the picture parameter sets that are new since the last keyframe. No frame then depends on another for them, wherever frames are dropped.
Handing the sets on at each place that drops a frame would have taken three copies of one rule.

## Tests

`TestAParameterSetOutlivesTheFrameThatBroughtIt`, in `internal/ingest/segmenter`.

## Cost

About 10 bytes for each such set in each frame. Other streams do not change.
