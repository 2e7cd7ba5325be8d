# Sound at a new sample rate was restamped at the old one

Found by the end-to-end tests, after [the new judge of timestamps](sound-stays-out-of-sync.md) caused it.

## How it showed

A source went from 48 to 44.1 kHz, and its sound stepped back by 31 ms there. The next frames were listed up to 31 ms late.

## The cause

Frames are strays if a later one comes back to the track's pace. That pace was the last frame's length, so the longer frames seemed to come back.

## The fix

Sound is expected by the lengths of its own frames.

## Test

`TestEveryKindOfInputKeepsItsFrames/sample-rate-change.ts`, in `e2e`.

## Cost

None.
