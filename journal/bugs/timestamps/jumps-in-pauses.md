# A jump of the clock in or near a pause lost frames

Found by a model-run comparison of generated streams, after [the new judge of timestamps](sound-stays-out-of-sync.md) caused most of it.

## How it showed

Streams of real x264 and x265 video were given up to two pauses, two mutes and two jumps of the clock, and one track in clumps. Each was played through the segmenter of `21d8135` and through the new one.
Of 2,000, the old one spoilt 1,037 and the new one 166. But 109 came out worse in some way: up to 7 s of sound dropped, a picture lost, or up to three more discontinuities.
The property tests that existed had no pause of the video together with a jump, and passed on every seed that was tried.

## The causes

A track's step is the clock's jump plus its own pause, and the judge took it for the jump alone.

| What happened | The fix |
|---|---|
| The video measured a jump across its own pause. The sound then took an offset that was too small, and overlapped | Video that has paused, or whose B-frames announce a pause, waits for the sound's verdict |
| A pause hid a step back, and looked like a shorter pause. The sound then seemed to step back alone, and was dropped | The track that paused takes the other's offset, so its pause gets its true length |
| A track that had jumped took its next hole for a return to the other's offset, though that had only paused | A paused track is taken to have gone on with the other |
| A hole just before the jump was taken for the jump | Such a hole waits for 0.75 s of frames, which show the real step |
| A pause counted as a move of the clock, so a later step back of about its size "took it back" | Only a hole in which no time passed counts, and it must match to a frame |
| A jump of the sound listed all pictures in hand, with those that were to end the pause | It cuts where the sound jumps. A leap takes those pictures with it |
| After a leap of nearly 8 s, late sound counted as on another clock | A hole that a track has yet to come to does not count |
| Silence was listed over sound that had returned and was in doubt | Frames in doubt end a track's absence |
| Any hole made the interleaver forget a track's lag | Only one that follows frames which were kept through it does |
| A jump just before an open GOP dropped the B-frames that lead it | They are kept if the order counts leave just their room |
| A stray, or a second jump, within a message or two of a jump gave the sound the video's offset too soon | The sound keeps its pace until its own steps are over |

`TestChunksAreNeverTakenBackWhateverTheStreamDoes` failed on about one stream in 9,000, for a cause of its own. A keyframe that came late and began a new source was moved to the present,
and the frames after it were dropped as if they led it. Nothing leads an IDR picture, so they are now moved too.

## What went wrong on the way

- Letting a hole wait for its proof lost sound after mutes, until the silence waited too.
- The pictures that announce a pause were first moved by the whole leap. Where that was a real mute, they landed seconds ahead, and every picture until then was shown some frames off. They now move only to the leap's end.
- Clumps make a pause seem longer than it was, so a hidden step was seen where there was none. The pause must also end after the time to which the other track went back.

## What is left

Of the same 2,000 streams, 22 are still spoilt. `21d8135` spoils each of those too, and 6 are worse than there in some way. Nearly all are of two kinds:

- A leap of up to 5 s in a pause, with B-frames. The pictures that end the pause were stamped before it, and are listed before their B-frames come. One or two pictures are lost, as in `21d8135`.
  Holding them back until their B-frames come would need frames to be taken out of a segment that has begun to leave. It was not tried.
- A jump while both tracks pause, or as they return. Neither can measure it, and the segmenter reads no clock. Sound can be lost, or be out of sync for seconds.

The fix also [lost sound that took back its own hole](sound-takes-back-its-hole.md). That entry has more of what is left.

## Tests

In `internal/ingest/segmenter`: `TestAJumpInOrNearAPauseOrAMuteLosesNothing`, `TestMixturesOfPausesClumpsMutesAndJumpsLoseNothing` and `TestAKeyframeThatComesLateInANewSizeKeepsTheFramesAfterIt`.
`TestAShortLeapInAPauseAmongBFramesLosesNoPicture` and `TestAStepBackWhileBothTracksPauseLosesNoSound` were marked as failing, until [a later fix](jump-is-judged-too-soon.md).

## Cost

Video that returns from a pause on another clock waits for up to 0.75 s more. Steady streams wait for nothing new.
