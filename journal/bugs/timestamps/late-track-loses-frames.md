# A track's first long lateness loses its frames

Replaced by [repair that moves time](../../decisions/ingest/repair-moves-time.md).

Known from the design of [the interleaver](../../decisions/ingest/interleaving.md), and still open.

## How it shows

A track that has been punctual stops for longer than 1.3 to 2.5 s while the other goes on, and then sends what it has kept. Silence or the last picture has been listed for that time. The frames are dropped, and the channel's status names the track.

## Why no fix is possible

Until the late frames come, the stream is byte for byte one whose track has paused. A pause must be listed while it lasts, since it may last for ever, and what is listed is final.
So for any wait there is a lateness that outlasts it. Its frames can then be dropped, or be listed at another time, out of sync or beside repeated speech. No choice shows every frame once and in sync.
A longer wait only moves the limit, and stalls viewers at every real pause.

A second, model-run reading tried to break this argument, and could not. Sound for a time is in sync only beside that time's pictures, which have been listed. So either they are shown twice, or the sound is lost or out of sync.
Listing sound in a playlist of its own does not help: that playlist is final too, and a player stalls on it just the same. Late pictures are not dropped, but shown all at once when they come.

## What was fixed

After 64 late pictures, the next was taken for a jump of the clock, and the sound [stayed out of sync](sound-stays-out-of-sync.md). Now the loss ends with the lateness.

The claim that it happens only once was wrong. Any hole of half a second in a track made the interleaver forget its lag, so the next lateness lost frames again. Now only a hole that follows frames which were kept through it does.

## Tests

`TestATracksFirstLongLatenessLosesNoFrame`, marked as failing, `TestSoundThatHasBeenLateBeforeIsAwaitedThoughItWasMutedSince` and `TestAfterVideoThatCameTooLateTheSoundIsInSync`, in `internal/ingest/segmenter`.
